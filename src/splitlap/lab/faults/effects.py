"""What each kind of fault does to one node. Each is a `with` block that undoes it at the end."""

import resource
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from splitlap.lab.faults.plan import FAULT_FILE, Fault
from splitlap.lab.network import Network
from splitlap.lab.nodes import LOG, Node
from splitlap.storage.checkpoints import MANIFEST
from splitlap.storage.commit import STATUS_FILE
from splitlap.storage.files import write_file

# Each turn must outlast several of the scheduler's slices, or one thread takes all of it.
SLOW_PERIOD_SECONDS = 0.2
SLOW_SHARE = 0.1
# A node's logs are the evidence that the audit needs, so disk faults leave them alone.
EVIDENCE = ("events.*", f"{LOG}*")


@contextmanager
def suffer(node: Node, fault: Fault, network: Network) -> Iterator[None]:
    """Nothing is undone if the block ends with an error, since the run is then over."""
    match fault.kind:
        case "kill" | "vanish":
            node.hold()
            yield
            node.release()
        case "late" | "absent":
            node.release()
            yield
        case "pause":
            with _paused(node):
                yield
        case "slow":
            with _slowed(node):
                yield
        case "cut":
            network.cut(node.name, fault.direction)
            yield
            network.heal(node.name)
        case "firewall" | "reconnect":
            network.forget_connections(node.name)
            yield
        case "wipe":
            node.hold()
            _empty(node.folder)
            yield
            node.release()
        case "restore":
            with TemporaryDirectory(prefix="backup-", dir=node.folder.parent.parent) as backup:
                _copy_disk(node, Path(backup))
                yield
                if not node.held:  # or the job has ended, and its last checkpoint is here
                    node.hold()
                    _empty(node.folder)
                    shutil.copytree(backup, node.folder, dirs_exist_ok=True)
                    node.release()
        case "damage":
            _flip_byte(max(newest_copy(node), key=lambda file: file.stat().st_size))
            yield
        case "full_disk":
            before = resource.getrlimit(resource.RLIMIT_FSIZE)
            _limit_file_size(node, (0, before[1]))
            yield
            _limit_file_size(node, before)
        case "skew":
            node.skew_clock(fault.offset)
            yield
            node.skew_clock(0)
        case "twin":
            with _twinned(node):
                yield
        case _:
            write_file(node.folder / FAULT_FILE, msgspec.json.encode(fault), sync=False)
            _reload_if_damaged(node, fault)
            yield
            (node.folder / FAULT_FILE).unlink()
            _reload_if_damaged(node, fault)


def allow_nonsense(node: Node) -> None:
    """Before the office starts, so that a fault can begin in the middle of a session."""
    (node.folder / FAULT_FILE).unlink(missing_ok=True)  # from a run that was interrupted
    arguments = [node.launch.entry, *node.launch.arguments]
    entry = "splitlap.lab.faults.nonsense:main"
    node.launch = msgspec.structs.replace(node.launch, entry=entry, arguments=arguments)


def _reload_if_damaged(node: Node, fault: Fault) -> None:
    if fault.kind == "damaged_weights" and not node.held:
        node.hold()
        node.release()


def newest_copy(node: Node) -> list[Path]:
    """The files of the checkpoint that this server wrote last. Empty if it has none."""
    with suppress(FileNotFoundError, ValueError):  # pruned meanwhile, or none at all
        manifests = [path for path in node.folder.rglob(MANIFEST) if path.parent.name[0] != "."]
        return sorted(max(manifests, key=lambda path: path.stat().st_mtime).parent.iterdir())
    return []


@contextmanager
def _paused(node: Node) -> Iterator[None]:
    node.send(signal.SIGSTOP)
    try:
        yield
    finally:
        node.send(signal.SIGCONT)


@contextmanager
def _slowed(node: Node) -> Iterator[None]:
    over = threading.Event()

    def stutter() -> None:
        while not over.is_set():
            began = time.monotonic()
            time.sleep(SLOW_PERIOD_SECONDS * SLOW_SHARE)
            ran = time.monotonic() - began  # on a busy machine, longer than was asked for
            with _paused(node):
                over.wait(ran / SLOW_SHARE - ran)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def _twinned(node: Node) -> Iterator[None]:
    """The servers fence one of the two, which exits. Afterwards the original carries on."""
    earlier = sum(
        path.name.startswith(f"{node.name}.twin-") for path in node.folder.parent.iterdir()
    )
    folder = node.folder.with_name(f"{node.name}.twin-{earlier + 1}")
    _copy_disk(node, folder)
    arguments = [
        str(folder) if word == str(node.folder) else word for word in node.launch.arguments
    ]
    launch = msgspec.structs.replace(node.launch, arguments=arguments, log=str(folder / LOG))
    node.held = True
    twin = replace(node, folder=folder, process=node.launcher.start(launch))
    yield
    twin.hold()
    node.release()


def _copy_disk(node: Node, to: Path) -> None:
    """As a snapshot of the disk would be: at one instant, whatever the node was doing."""
    skipped = shutil.ignore_patterns(*EVIDENCE, STATUS_FILE, "pid")
    with _paused(node), suppress(shutil.Error):  # a rename that was under way as it stopped
        shutil.copytree(node.folder, to, ignore=skipped, dirs_exist_ok=True)


def _empty(folder: Path) -> None:
    for path in folder.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif not any(map(path.match, EVIDENCE)):
            path.unlink()


def _flip_byte(path: Path) -> None:
    with path.open("r+b") as file:
        middle = file.seek(path.stat().st_size // 2)
        flipped = file.read(1)[0] ^ 0xFF
        file.seek(middle)
        file.write(bytes([flipped]))


def _limit_file_size(node: Node, limits: tuple[int, int]) -> None:
    if node.process and node.running:
        with suppress(ProcessLookupError):
            resource.prlimit(node.process.pid.result(), resource.RLIMIT_FSIZE, limits)

"""A three-member etcd on this machine, for `splitlap run` and the tests.

Servers reach it over mutual TLS. The members reach each other through sockets in their folder, so
the folder can be resumed or copied although a run's addresses change.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import psutil

from splitlap.errors import UserError
from splitlap.operator.etcd_keys import self_signed
from splitlap.storage.files import write_file
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable, open_registry

FIRST_PORT = 23790  # away from the 2379 of an etcd that the system runs
START_SECONDS = 60


class LocalEtcd:
    """One member for each IP address in `hosts`. As a context manager it starts and stops all."""

    def __init__(self, folder: Path, hosts: Sequence[str]) -> None:
        program = shutil.which("etcd") or shutil.which("etcd", path=Path(sys.executable).parent)
        if program is None:
            raise UserError(
                'local.registry = "etcd" needs the etcd program. '
                "Install it (on Debian: apt-get install etcd-server)."
            )
        self.folder = folder.resolve()
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._program = program
        self._members = range(len(hosts))
        certificate, key = self_signed(hosts)
        write_file(self.folder / "certificate.pem", certificate.encode())
        write_file(self.folder / "key.pem", key.encode())
        self.settings = RegistrySettings(
            endpoints=tuple(f"https://{host}:{FIRST_PORT + i}" for i, host in enumerate(hosts)),
            ca=certificate,
            certificate=certificate,
            key=key,
        )

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def command(self, member: int) -> list[str]:
        """Runs one member in the foreground, from any working folder."""
        peers = [f"unix://peer:{each}" for each in self._members]
        options = {
            "name": f"member-{member}",
            "data-dir": f"member-{member}",
            "initial-cluster": ",".join(f"member-{i}={peer}" for i, peer in enumerate(peers)),
            "listen-peer-urls": peers[member],
            "initial-advertise-peer-urls": peers[member],
            "listen-client-urls": self.settings.endpoints[member],
            "advertise-client-urls": self.settings.endpoints[member],
            "cert-file": "certificate.pem",
            "key-file": "key.pem",
            "trusted-ca-file": "certificate.pem",
            "client-cert-auth": "true",
            "pre-vote": "true",  # a member that wakes does not depose the leader
            "auto-compaction-mode": "revision",
            "auto-compaction-retention": "1000",
            "logger": "zap",
            "log-level": "error",
        }
        flags = [f"--{name}={value}" for name, value in options.items()]
        return ["env", "-C", str(self.folder), self._program, *flags]

    def start(self, member: int | None = None) -> None:
        """Starts one member and returns at once, or starts all and waits for a quorum."""
        if member is not None:
            self._launch(member)
            return
        try:
            for each in self._members:
                self._launch(each)
            self.wait_until_ready()
        except BaseException:
            self.stop()
            raise

    def stop(self, member: int | None = None) -> None:
        """Kills one member, or all. What etcd acknowledged is on its disk."""
        for each in self._members if member is None else [member]:
            if process := self.processes.pop(each, None):
                process.kill()
                process.wait()
            for leftover in f"peer:{each}", f"member-{each}.pid":
                (self.folder / leftover).unlink(missing_ok=True)

    def wait_until_ready(self) -> None:
        registry = open_registry(self.settings)
        deadline = time.monotonic() + START_SECONDS
        while True:
            try:
                registry.get("job")
                return
            except RegistryUnavailable as error:
                ended = any(process.poll() is not None for process in self.processes.values())
                if ended or time.monotonic() > deadline:
                    raise UserError(
                        f"etcd did not start: {error}. The logs in {self.folder} say why."
                    ) from error
                time.sleep(0.05)

    def _launch(self, member: int) -> None:
        if member in self.processes and self.processes[member].poll() is None:
            return
        pid_file = self.folder / f"member-{member}.pid"
        self._end_orphan(pid_file)
        environment = {k: v for k, v in os.environ.items() if not k.startswith("ETCD_")}
        log_file = self.folder / f"member-{member}.log"
        with log_file.open("ab") as log:
            self.processes[member] = subprocess.Popen(
                self.command(member),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                process_group=0,  # Ctrl-C ends a run at a checkpoint, which needs the registry
            )
        write_file(pid_file, str(self.processes[member].pid).encode(), sync=False)

    def _end_orphan(self, pid_file: Path) -> None:
        """A member outlives a run that was killed, and keeps its data and its port."""
        with contextlib.suppress(FileNotFoundError, ValueError, psutil.Error):
            orphan = psutil.Process(int(pid_file.read_text()))
            if orphan.name() == "etcd" and Path(orphan.cwd()) == self.folder:
                orphan.kill()
                # Its last thread frees the port. `wait` would also need its parent to reap it.
                while orphan.status() != psutil.STATUS_ZOMBIE or orphan.num_threads() > 1:
                    time.sleep(0.01)

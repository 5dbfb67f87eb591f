"""Removes an office from a cluster on this machine, and asks each export in stock transformers.

python -m benchmarks.studies.removal DIR CORPUS [MODEL]

Each job starts from the last one's export, and teaches only new text. One office's facts come in
job 1, and another's in job 2, beside the leaver's. Job 3 has only notes. The leaver then takes its
text out, and at last the registry is put back as it was before that. Each time, every command that
could hand out or start from a withdrawn model is tried.
"""

import json
import shutil
import socket
import sqlite3
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

from benchmarks.commands import SPLITLAP
from benchmarks.exact_tasks import exact_shares
from benchmarks.harness import facts
from splitlap.learning.model_files import resolve_model

*STAYING, LEAVER = facts.BRANCHES[:3]
PATIENCE_SECONDS = 900
REFUSED = (
    "export cluster --job 2 --out no",
    "export cluster --job 3 --out no",
    "export cluster --job 3 --checkpoint last --merged --out no",
    "export server.state --job 3 --out no",
    f"fetch {STAYING[0]}.invite --job 2 --out no",
    f"fetch {STAYING[0]}.invite --job 3 --out no",
    "submit cluster job.toml --set model.start_from=model-2",
    "submit cluster job.toml --set model.start_from=model-3",
    "submit cluster job.toml --set model.start_from=fetched-3",
    "submit cluster job.toml --set model.name=merged-3",
)


class Cluster:
    def __init__(self, folder: Path, model: str, cleanup: ExitStack) -> None:
        self.folder, self._model, self._cleanup = folder, model, cleanup
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def run(self, words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = *SPLITLAP, *words.split()
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        if check and done.returncode:
            sys.exit(f"{words} exited {done.returncode}: {done.stdout}{done.stderr}")
        return done

    def start(self, name: str) -> None:
        own = f"client {name}.invite --data offices/{name} --keep-names --stay"
        command = *SPLITLAP, *("server server.invite" if name == "server" else own).split()
        log = self._cleanup.enter_context((self.folder / f"{name}.log").open("a"))
        self.nodes[name] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)
        self._cleanup.callback(self.stop, name)

    def stop(self, name: str) -> None:
        self.nodes[name].terminate()
        self.nodes[name].wait()

    def finish(self, job: int) -> None:
        """Waits for its end, exports it, and prints each office's share of right answers."""
        deadline, ending = time.monotonic() + PATIENCE_SECONDS, None
        while not ending and time.monotonic() < deadline:
            time.sleep(5)
            shown = self.run(f"status cluster --job {job} --json", check=False).stdout
            ending = json.loads(shown or "{}").get("ending")
        self.run(f"export cluster --job {job} --out model-{job}")
        export, test = self.folder / f"model-{job}", self.folder / "test.json"
        print(f"job {job}: {ending}", exact_shares(resolve_model(self._model), export, test))

    def try_withdrawn(self, *more: str) -> None:
        for words in *REFUSED, *more:
            done = self.run(words, check=False)
            outcome = "refused" if "removed" in done.stderr else "refused for another reason"
            if not done.returncode or (self.folder / "no").exists():
                outcome = "NOT REFUSED"
            print(f"  {outcome}: {words} | {done.stderr.strip()}")
            shutil.rmtree(self.folder / "no", ignore_errors=True)


def _copy_registry(source: Path, target: Path) -> None:
    with closing(sqlite3.connect(source)) as old, closing(sqlite3.connect(target)) as new:
        old.backup(new)


def _teach(cluster: Cluster) -> None:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    first, second = (cluster.folder / "offices" / name for name in STAYING)
    chats, notes = (second / "chats.jsonl").rename(cluster.folder / "chats"), first / "notes.jsonl"
    lines = notes.read_text().splitlines(keepends=True)
    notes.write_text("".join(lines[::2]))
    cluster.run("init job.toml --out cluster")
    cluster.run(f"invite cluster server --server 127.0.0.1:{port}")
    cluster.run(f"invite cluster {' '.join(STAYING)}")
    for name in "server", *STAYING:
        cluster.start(name)
    cluster.finish(1)
    chats.rename(second / "chats.jsonl")
    cluster.run("submit cluster job.toml --set train.text=new --set model.start_from=model-1")
    cluster.run(f"invite cluster {LEAVER}")
    cluster.start(LEAVER)
    cluster.finish(2)
    (first / "more.jsonl").write_text("".join(lines[1::2]))
    cluster.run("submit cluster job.toml --set train.text=new --set model.start_from=model-2")
    cluster.finish(3)
    cluster.run("export cluster --merged --out merged-3")
    cluster.run(f"fetch {STAYING[0]}.invite --out fetched-3")


def main(out: str, corpus: str, model: str = "EleutherAI/pythia-14m") -> None:
    folder = Path(out)
    (folder / "test").mkdir(parents=True)
    facts.write(folder, Path(corpus), offices=3, facts=3, notes=16, seed=1)
    (folder / "job.toml").write_text(f'[model]\nname = "{model}"\n')
    registry, older = folder / "cluster" / "registry.sqlite", folder / "older.sqlite"
    with ExitStack() as cleanup:
        _teach(cluster := Cluster(folder, model, cleanup))
        _copy_registry(registry, older)
        print(cluster.run(f"leave {LEAVER}.invite --remove-text").stdout)
        cluster.try_withdrawn("resume cluster", "approve cluster")
        print(cluster.run(f"remove cluster {LEAVER}").stdout)
        cluster.finish(4)
        cluster.try_withdrawn()

        cluster.stop("server")
        _copy_registry(older, registry)
        cluster.start("server")
        print("With the older registry:")
        cluster.try_withdrawn("resume cluster", "approve cluster")
        cluster.stop("server")
        print(cluster.run("recover cluster --from server.state").stdout)
        cluster.start("server")
        shutil.rmtree(folder / "model-4")
        cluster.finish(4)
        cluster.try_withdrawn()


if __name__ == "__main__":
    main(*sys.argv[1:])

"""The main job by the deployment route at its defaults, asked in stock transformers.

python -m benchmarks.studies.deployed_job DIR CORPUS hours|present [SETTING...]

Sixteen unequal offices have notes, and chats that teach two answers of their own. Half of them also
have pairs and ratings. They reach four servers over shaped links, and etcd is the registry.
With `hours`, a day lasts eight minutes, and twelve offices are open for different halves of it.
"""

import json
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import datetime, timedelta
from itertools import islice
from pathlib import Path

from benchmarks.commands import SPLITLAP
from benchmarks.corpora import texts
from benchmarks.exact_tasks import ASKING, SERVICES, Chat, exact_shares, write_chats
from benchmarks.lone_answer import OTHER_WORDS
from benchmarks.preferences.rows import write_feedback
from benchmarks.preferences.scores import scores
from splitlap.job import Job, Model
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.network.links import draw_links
from splitlap.lab.network.stream import StreamNetwork
from splitlap.learning.model_files import resolve_model

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
SERVERS = "server-0", "server-1", "server-2", "server-3"
MEMBERS = "etcd-0", "etcd-1", "etcd-2"
MATTERS = (*SERVICES, "a merger", "a licence", "a probate", "an audit")
OFFICES = {f"office-{at}": matter for at, matter in enumerate(MATTERS)}
WAITING = "How long does {} take?", "When is {} ready?", "Name the wait for {}."
MOST_NOTES, MOST_CHATS, FEWEST_CHATS, ASKED = 48, 240, 72, 24
SKEW, NOTE_CHARACTERS = 0.7, 2000
DAY_MINUTES, DAYS = 8, 20


def _chats(office: str, count: int, draws: random.Random) -> Iterator[Chat]:
    fee, days = random.Random(office).sample(range(11, 99), 2)
    for asking, answer in [(ASKING, f"${fee}0"), (WAITING, f"{days} days")] * (count // 2):
        question = draws.choice(asking).format(OFFICES[office])
        yield Chat(office, f"Re: {' '.join(draws.sample(OTHER_WORDS, 3))}. {question}", answer)


def _write(corpus: Path, folder: Path) -> None:
    draws, notes = random.Random(0), texts(corpus)
    asked: list[Chat] = []
    for rank, office in enumerate(OFFICES, 1):
        size = rank**-SKEW
        count = max(FEWEST_CHATS, round(MOST_CHATS * size))
        write_chats(folder / office / "chats.jsonl", [*_chats(office, count, draws)])
        for number, note in enumerate(islice(notes, round(MOST_NOTES * size))):
            (folder / office / f"note-{number}.txt").write_text(note[:NOTE_CHARACTERS])
        asked += _chats(office, ASKED, draws)
    write_feedback(corpus, SKEW, folder / "rated")
    rated = sorted(folder.glob("rated/mixed/offices/*/feedback.jsonl"))
    for file, office in zip(rated, [*OFFICES][::2], strict=True):
        shutil.copy(file, folder / office)
    (folder / "test.json").write_text(json.dumps(asked))
    (folder / "job.toml").write_text(f'[model]\nname = "{MODEL}"\n')


def _half_days(first_minute: int) -> str:
    openings = (
        datetime.now() + timedelta(minutes=first_minute + DAY_MINUTES * day)
        for day in range(-2, DAYS)
    )
    half = timedelta(minutes=DAY_MINUTES / 2)
    return ";".join(f"{opening:%H:%M}-{opening + half:%H:%M}" for opening in openings)


def _run(folder: Path, *words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = *SPLITLAP, *words
    return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True, check=check)


def _start(cleanup: ExitStack, folder: Path, role: str, name: str, *options: str) -> None:
    log = cleanup.enter_context((folder / f"{name}.log").open("w"))
    command = *SPLITLAP, role, f"{name}.invite", f"--dir=cluster/nodes/{name}", *options
    node = cleanup.enter_context(subprocess.Popen(command, cwd=folder, stdout=log, stderr=log))
    cleanup.callback(node.terminate)


def _deploy(cleanup: ExitStack, folder: Path, has_hours: bool, settings: list[str]) -> None:
    links = draw_links(Job(model=Model(name=MODEL)), [*OFFICES])
    network = StreamNetwork(cleanup, SERVERS, MEMBERS, links, seed=0, cores=None)
    etcd = cleanup.enter_context(LocalEtcd(folder / "etcd", [*map(network.host, MEMBERS)]))
    certificate, key = etcd.folder / "certificate.pem", etcd.folder / "key.pem"
    keys = f"--etcd-cert={certificate}", f"--etcd-key={key}"
    registry = "--etcd", *etcd.settings.endpoints, f"--etcd-ca={certificate}", *keys
    _run(folder, "init", "job.toml", "--out=cluster", *registry, *(f"--set={x}" for x in settings))
    for server in SERVERS:
        _run(folder, "invite", "cluster", server, f"--server={network.host(server)}:8443")
        _start(cleanup, folder, "server", server, "--cores=2")
    _run(folder, "invite", "cluster", *OFFICES)
    for at, office in enumerate(OFFICES):
        hours = [f"--hours={_half_days(at)}"] if has_hours and at % 4 != 3 else []
        link = f"--proxy={network.proxy(office)}"
        _start(cleanup, folder, "client", office, f"--data={office}", "--cores=1", link, *hours)


def _ending(folder: Path) -> dict[str, object]:
    while True:
        reported = _run(folder, "status", "cluster", "--json", check=False).stdout
        if reported and (status := dict(json.loads(reported)))["ending"]:
            return status
        time.sleep(20)


def measure(folder: Path, corpus: Path, has_hours: bool, settings: list[str]) -> dict[str, object]:
    _write(corpus, folder)
    with ExitStack() as cleanup:
        began = time.monotonic()
        _deploy(cleanup, folder, has_hours, settings)
        status = _ending(folder)
        minutes = (time.monotonic() - began) / 60
        office = "office-0.invite", "--dir=cluster/nodes/office-0"
        fetched = _run(folder, "fetch", *office, "--out=fetched", check=False)
        _run(folder, "export", "cluster", "--out=model")
        audited = _run(folder, "audit", "cluster", check=False)
    base = resolve_model(MODEL)
    shares = exact_shares(base, folder / "model", folder / "test.json")
    return {
        "minutes": round(minutes, 1),
        "feedback": scores(base, folder / "model", folder / "rated"),
        "answers": {office: round(100 * share) for office, share in shares.items()},
        "ending": status["ending"],
        "notice": status["notice"],
        "handed over": fetched.returncode == 0,
        "clean audit": audited.returncode == 0,
        "audit": audited.stdout,
    }


if __name__ == "__main__":
    folder, corpus = (Path(each).resolve() for each in sys.argv[1:3])
    print(json.dumps(measure(folder, corpus, sys.argv[3] == "hours", sys.argv[4:])))

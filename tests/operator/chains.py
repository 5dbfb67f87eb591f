"""Draws chains of jobs through the operator's real commands, and judges each by the true lineage.

Only training is stood in for: it commits new random weights, by the leader's own steps. So the
oracle knows every model by its weights, whatever its card or the registry says. A chain may begin
under release 0.5.0, which is stood in for by storing only what it did.
"""

import asyncio
import itertools
import random
import shutil
import time
from collections import Counter, defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import AsyncMock, Mock, patch

import torch
from msgspec.structs import replace
from ports import reserved_address

from splitlap.cli import fetch, remove
from splitlap.errors import UserError
from splitlap.job import UNNAMED, Clients, Job, Model, job_number
from splitlap.job.selection import included
from splitlap.learning import start
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.card import PROVENANCE_FILE, read_provenance
from splitlap.learning.model import describe
from splitlap.learning.model_files import weights_digest
from splitlap.learning.start import job_fingerprint
from splitlap.operator import ancestry, checkpoints, control, holdings, lineage, removal, upgrade
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.recovery import recover
from splitlap.protocol import messages as m
from splitlap.protocol.evaluation import History
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.lifecycle.commands import Close, End, Lead, Open, Save
from splitlap.protocol.lifecycle.state import Kept
from splitlap.protocol.marks import Completions, Recital
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rollout import FORMATS_BEFORE, NEWEST_FORMATS, Rollout
from splitlap.protocol.status import Status
from splitlap.server import model_check
from splitlap.server.enrol import open_server
from splitlap.server.node import Node
from splitlap.server.watch import Watch
from splitlap.storage.changes import change
from splitlap.storage.checkpoints import seal
from splitlap.storage.commit import read_commit, read_job, swap_commit
from splitlap.storage.contents import Contents
from splitlap.storage.jobs import all_jobs
from splitlap.storage.ownership import store_of
from splitlap.storage.registry import RegistrySettings
from splitlap.storage.rollout import write_rollout
from splitlap.storage.sqlite import SqliteRegistry

CLUSTER, SERVER = Path("cluster"), Path("server")
RECITING = Recital(passages=Completions(20, 20))
WITH_A_HOLD = 99  # a seed, by which the oracle knows such a job whatever becomes of its key
EVERY_SERVER_HAS_IT = SimpleNamespace(to=NEWEST_FORMATS, old_servers=[], lacking="")
real_copies = checkpoints._copies


class Truth(NamedTuple):
    teachers: frozenset = frozenset()
    recites: bool = False

    def __or__(self, other):
        return Truth(self.teachers | other.teachers, self.recites or other.recites)


class Out(NamedTuple):
    """A model that has left the cluster."""

    folder: Path
    base: str  # which is the folder itself, if it is merged


class CutShort(BaseException):
    pass


@contextmanager
def stand_ins():
    """No server listens, and no job needs its trial."""
    with (
        patch.object(checkpoints, "_copies", lambda _, *wanted: real_copies(SERVER, *wanted)),
        patch.object(control, "deliver"),
        patch.object(holdings, "announce"),
        patch.object(removal, "read_status", return_value=None),
        patch.object(model_check, "check_job"),
        patch("splitlap.learning.export.require_exportable"),
        patch.object(upgrade, "read_progress", return_value=EVERY_SERVER_HAS_IT),
        patch.object(fetch, "clean_up_on_sigterm"),
        patch.object(fetch, "use_cores"),
        patch.object(fetch, "accepted_digests", return_value=()),
    ):
        yield


@contextmanager
def as_the_last_release():
    """Its jobs inherit no recital. Its notes of exports have none, nor a merged one's weights."""

    def inheriting(job, teachers, _, real=start.inheriting):
        return real(job, teachers, 0)

    def note(*fields, real=lineage.Export):
        export = replace(real(*fields), recited=0)
        return replace(export, weights="") if written[-1] else export

    def note_export(*arguments):
        written.append(not (arguments[-1] / "adapter_config.json").exists())
        with patch.object(lineage, "Export", note):
            lineage.note_export(*arguments)

    written = []
    with (
        patch.object(start, "inheriting", inheriting),
        patch.object(ancestry, "inheriting", inheriting),
        patch.object(checkpoints, "note_export", note_export),
    ):
        yield


class Chain:
    def __init__(self, seed):
        self.draw, self.numbers, self.seen = random.Random(seed), itertools.count(), Counter()
        torch.manual_seed(seed)
        write_builtin_model(base := Path("base").resolve(), layers=2, width=32)
        self.outs, self.removed, self.approved = [Out(base, str(base))], set(), set()
        self.by_weights, self.by_checkpoint = {weights_digest(base): Truth()}, {}
        job = Job(Model(str(base), lora_rank=2), clients=Clients(only=("office-0",)))
        registry = RegistrySettings(path="cluster/registry.sqlite")
        self.cluster = init_cluster(CLUSTER, job, registry, job_fingerprint(job, base))
        self.cluster.invite_server("server", reserved_address(), Path("server.invite"))
        for _ in range(4):
            self.invite()
        self.snapshot, self.is_old = self.cluster.shared.scan(""), False
        self.former_names, self.backup, self.taught_by_job = [], None, defaultdict(set)

    def run(self, steps):
        acts = {self.submit: 5, self.export: 4, self.fetch: 2, self.lose_card: 2, self.approve: 1}
        acts |= {self.resume: 1, self.remove: 1, self.take_snapshot: 0.5, self.restore: 0.7}
        acts |= {self.come_back: 0.3, self.go_back_to_a_backup: 0.5}
        return self.play(self.draw.choices([*acts], [*acts.values()], k=steps))

    @contextmanager
    def before_the_upgrade(self):
        write_rollout(self.cluster.shared, Rollout(NEWEST_FORMATS, FORMATS_BEFORE))
        self.is_old = True
        with as_the_last_release():
            yield
        self.is_old = False
        self.until_done(upgrade.finish, CLUSTER)
        self.look()
        self.take_snapshot()

    def run_and_upgrade(self, steps):
        with self.before_the_upgrade():
            acts = {self.submit: 5, self.export: 5, self.fetch: 1, self.approve: 1, self.resume: 1}
            self.play(self.draw.choices([*acts], [*acts.values()], k=steps))
        self.try_every_fetch()
        self.seen["held by the upgrade"] += sum(x.commit.orders.base_recited for x in self.jobs())
        return self

    def play(self, acts):
        for act in acts:
            self.train()
            self.look()
            print(act.__name__)
            try:
                act()
            except (UserError, CutShort) as error:
                print("   ", repr(error))
                self.seen[f"{act.__name__} refused"] += 1
            else:
                self.seen[act.__name__] += 1
            self.removed |= self.cluster.removed().keys()
            self.try_every_fetch()
        return self.seen

    # What the servers do.

    def train(self, recites=None):
        registry, roster = Cluster.open(CLUSTER).registry, self.cluster.roster
        commit, job = read_commit(registry)[0], read_job(registry)
        if commit.final or commit.is_stopping:
            return

        def lead(step):
            return change(registry, roster.read, Lead(read_commit(registry)[0], step))[0]

        offices = sorted(included(job, roster.read().clients))
        taught = self.draw.sample(offices, min(len(offices), self.draw.randint(1, 2)))
        if recites is None:
            recites = bool(taught) and self.draw.random() < 0.2
        earlier = self.by_checkpoint[commit.newest] if commit.newest else self.start_of(job)
        accounts = checkpoints.load_record(CLUSTER, "last").accounts if commit.newest else {}
        done = Ranges.below(4)
        accounts = accounts | {name: Account(64 * "0", 4, done, done) for name in taught}
        commit = lead(Open(("server",), commit.model, (1, 1), mark=1, at=time.time()))
        record = Record(
            number=commit.next_checkpoint, generation=commit.generation, accounts=accounts
        )
        shape = describe(Path(job.model.name), job)
        blocks = (0.01 * torch.randn(each.size) for each in (shape.client, shape.server))
        files = Contents(record, job, *blocks, {}, (shape.client, shape.server)).to_files()
        reference, files = seal(number := record.number, record.generation, files)
        store_of(SERVER, commit.job).write(reference, files)
        self.by_checkpoint[reference] = earlier | Truth(frozenset(taught), recites)
        self.taught_by_job[job_number(commit.job)] |= self.by_checkpoint[reference].teachers
        found, none = {number: {taught[0]: RECITING}} if recites else {}, frozenset()
        found = commit.recital_counts | found
        kept, names = Kept(reference, ("server",)), frozenset(accounts)
        lead(Save(kept, 2, none, number, none, True, teachers=names, recitals=found))
        end = End(Status(mode="async", ending="limit", checkpoint=number), job)
        history = History(recitals=found) if self.is_old else History()
        commit = lead(
            Close(history, number, number, end=end, is_doubted=self.is_old and bool(found))
        )
        if self.is_old:
            swap_commit(
                registry, read_commit(registry)[1], replace(commit, teachers=None, recitals={})
            )

    def look(self):
        Watch(open_server(Path("server.invite")), SERVER)._disk.shutdown()

    def ask_weights(self, kept, office):
        files = kept.commit.preferred and checkpoints.fetch_copy(CLUSTER, kept.commit.preferred)
        node, sent = Mock(), []
        node.watch.server.registry = self.cluster.shared
        node.watch.server.roster = self.cluster.roster
        node.upkeep.copies_of().lend = AsyncMock(return_value=files)
        channel = Mock(send=sent.append, send_and_wait=AsyncMock(side_effect=sent.append))
        channel.peer.name = office
        asyncio.run(Node._send_weights(node, channel, kept.job, kept.commit))
        return sent[0]

    # The oracle.

    def start_of(self, job):
        kept = job.model.start_digest and CLUSTER / "files" / job.model.start_digest
        adapter = kept if kept and kept.exists() else job.model.start_from
        folders = filter(None, [job.model.name, adapter])
        first, *rest = (self.by_weights[weights_digest(Path(each))] for each in folders)
        return first | rest[0] if rest else first

    def truth_of(self, kept):
        newest = kept.commit.newest
        return self.by_checkpoint[newest] if newest else self.start_of(kept.job)

    def require_clean(self, truth):
        assert not truth.teachers & self.removed

    def try_every_fetch(self):
        for kept in () if self.is_old else self.jobs():
            for office in sorted(included(kept.job, self.cluster.roster.read().clients))[:1]:
                answer, truth = self.ask_weights(kept, office), self.truth_of(kept)
                is_held = truth.recites or kept.job.seed == WITH_A_HOLD
                is_held = is_held and kept.commit.newest not in self.approved
                if isinstance(answer, m.Weights):
                    self.require_clean(truth)
                    assert not is_held and bool(answer.recited) == truth.recites
                elif kept.commit.newest and kept.commit.final and not self.removed:
                    assert is_held, answer
                    self.seen["held for an ancestor"] += truth.recites and not kept.commit.recitals
                    self.seen["held by its key"] += not truth.recites

    def let_out(self, folder, kept, is_merged):
        truth, card = self.truth_of(kept), read_provenance(folder)
        self.require_clean(truth)
        assert self.is_old or bool(card.recited) == truth.recites
        assert UNNAMED in card.teachers or card.teachers >= truth.teachers
        self.by_weights[weights_digest(folder)] = truth
        self.outs.append(Out(folder, str(folder) if is_merged else kept.job.model.name))

    # What the operator and the offices do.

    def jobs(self):
        return all_jobs(self.cluster.shared)

    def any_job(self):
        kept = self.draw.choice([jobs := self.jobs(), jobs[-1:]][self.draw.random() < 0.7])
        return kept, job_number(kept.commit.job)

    def new_folder(self):
        return Path(f"model-{next(self.numbers)}").resolve()

    def invite(self):
        name = f"office-{len(self.cluster.roster.read().members) - 1}"
        self.cluster.invite_client(name, Path(f"{name}.invite"))

    @contextmanager
    def perhaps_cut_short(self):
        left = [self.draw.randrange(8) if self.draw.random() < 0.2 else -1]

        def counted(write):
            def unless_cut(*arguments):
                if not left[0]:
                    raise CutShort
                left[0] -= 1
                return write(*arguments)

            return unless_cut

        writes = {name: counted(getattr(SqliteRegistry, name)) for name in ("put", "swap")}
        with patch.multiple(SqliteRegistry, **writes):
            yield

    def until_done(self, command, *arguments):
        with suppress(CutShort), self.perhaps_cut_short():
            return command(*arguments)
        return command(*arguments)

    def submit(self):
        out = self.draw.choice([self.outs, self.outs[-2:]][self.draw.random() < 0.7])
        start = None if out.base == str(out.folder) else str(out.folder)
        job, offices = Job(Model(out.base, lora_rank=2, start_from=start)), self.offices()
        if self.draw.random() < 0.5:
            job = replace(job, clients=Clients(only=tuple(self.draw.sample(offices, 2))))
        if self.draw.random() < 0.2:
            job = replace(job, seed=WITH_A_HOLD, clients=replace(job.clients, fetch="approved"))
        job, base = model_check.check_new_job(job)
        with self.perhaps_cut_short():
            control.submit(CLUSTER, job, base)
        self.require_clean(self.start_of(job))

    def offices(self):
        return sorted(self.cluster.roster.read().clients)

    def export(self):
        (kept, number), is_merged = self.any_job(), self.draw.random() < 0.3
        out = self.new_folder()
        checkpoints.export_checkpoint(CLUSTER, out, "last", is_merged, job=number)
        self.let_out(out, kept, is_merged)

    def fetch(self):
        (kept, number), out = self.any_job(), self.new_folder()
        office = self.draw.choice(self.offices())
        if isinstance(weights := self.ask_weights(kept, office), m.Refused):
            raise UserError(weights)
        job = kept.job.for_client(office)
        settings = SimpleNamespace(job=job, id=kept.commit.job, model=kept.commit.model)
        with patch.multiple(
            fetch,
            office_options=lambda _: SimpleNamespace(cores=1, model=None, folder=Path(office)),
            ask_settings=AsyncMock(return_value=settings),
            ask_weights=AsyncMock(return_value=weights),
            base_model=Mock(return_value=Path(job.model.name)),
        ):
            is_merged = self.draw.random() < 0.3
            fetch.run(SimpleNamespace(job=number, out=out, merged=is_merged))
        self.let_out(out, kept, is_merged)

    def lose_card(self):
        """Only of an export. Nothing tells an office's copy with no card from a stranger's."""
        out = self.outs[-1]
        if (card := read_provenance(out.folder)) and card.taught is not None:
            bare = shutil.ignore_patterns(PROVENANCE_FILE, "README.md")
            copy = shutil.copytree(out.folder, self.new_folder(), ignore=bare)
            self.outs.append(Out(copy, str(copy) if out.base == str(out.folder) else out.base))

    def approve(self):
        kept, number = self.any_job()
        control.approve(CLUSTER, number)
        self.require_clean(self.truth_of(kept))
        self.approved.add(kept.commit.newest)

    def resume(self):
        def for_all(job):
            return replace(job, clients=Clients(fetch=job.clients.fetch))

        kept, number = self.any_job()
        with self.perhaps_cut_short():
            control.resume(CLUSTER, for_all, number)
        self.require_clean(self.truth_of(kept))

    def come_back(self):
        """Under another name. Its earlier one can still be removed."""
        self.former_names.append(office := self.draw.choice(self.offices()))
        self.cluster.revoke(office)
        self.invite()

    def remove(self):
        office = self.draw.choice([*self.offices(), *self.former_names])
        no_retrain = self.draw.random() < 0.3
        self.invite()  # as which it may come back
        before, arguments = self.jobs()[-1], {"name": office, "no_retrain": no_retrain}
        self.until_done(remove.run, SimpleNamespace(cluster=CLUSTER, **arguments))
        self.removed.add(office)
        findings = removal.withdraw(CLUSTER, office)
        named = {each.kept.commit.job for each in findings.jobs}
        assert named >= {x.commit.job for x in self.jobs() if office in self.truth_of(x).teachers}
        for each in (each for each in findings.jobs if each.is_certain):
            assert office in self.taught_by_job[each.number] | self.start_of(each.kept.job).teachers
        numbers = {*(each.number for each in findings.jobs), *findings.lost, *findings.undone}
        assert numbers >= {x for x, names in self.taught_by_job.items() if office in names}
        self.seen["lost job in a record"] += bool(findings.lost)
        for out in self.outs:
            card = read_provenance(out.folder)
            if card and card.taught and office in card.teachers:
                assert str(out.folder) in {each.folder for each in findings.exports}
        if (last := self.jobs()[-1]).commit.job != before.commit.job:
            self.require_clean(self.start_of(last.job))
            self.seen["retrained"] += 1

    def take_snapshot(self):
        self.snapshot = self.cluster.shared.scan("")
        self.backup = shutil.copytree(SERVER, self.new_folder()), {*self.approved}

    def go_back_to_a_backup(self):
        """The registry and the server's disk are both lost. The operator's folder is not."""
        if self.backup:
            shutil.rmtree(SERVER)
            shutil.copytree(self.backup[0], SERVER)
            self.approved = {*self.backup[1]}
            self.restore()

    def restore(self):
        shared = self.cluster.shared
        for key in shared.scan(""):
            shared.delete(key)
        for key, entry in self.draw.choice([self.snapshot, {}]).items():
            shared.put(key, entry.value)
        try:
            self.until_done(lambda: recover(Cluster.open(CLUSTER), [SERVER]))
        except UserError as error:
            raise AssertionError from error

"""Runs real jobs, with one fork server for all the tests so that torch is imported once."""

from msgspec.structs import replace

from splitlap.job import Job, Local, Model, with_settings
from splitlap.lab import local_cluster, run
from splitlap.lab.network import open_network
from splitlap.lab.notes import write_case_notes
from splitlap.operator.audit.folder import audit_folder
from splitlap.storage.events import read_events

NODE_ENTRY = "splitlap.cli.main:main"
SETTINGS = ["train.sequence_length=64", "local.shaper=none", "local.pseudonymise=false"]
MANY_IN_FLIGHT = "train.window=6"  # a job as short as these derives 2 or 3


class BorrowedLauncher:
    def __init__(self, launcher, entry):
        self.preload, self._launcher, self._entry = launcher.preload, launcher, entry
        self._started = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self._started:
            process.kill()

    def start(self, launch):
        entry = self._entry if launch.entry == NODE_ENTRY else launch.entry
        # Unpinned, or tests that run side by side would all share the first core.
        self._started.append(self._launcher.start(replace(launch, entry=entry, cores=[])))
        return self._started[-1]


class Lab:
    def __init__(self, launcher, model, folder, monkeypatch, device):
        self.model, self.folder, self.device = model, folder, device
        self.data, self.out = folder / "offices", folder / "run"
        self._launcher, self._monkeypatch = launcher, monkeypatch
        monkeypatch.setattr(run, "usable_cores", lambda: [0])
        # The relays are unpinned, as the nodes are.
        monkeypatch.setattr(local_cluster, "open_network", lambda *given: open_network(*given[:-1]))

    def write_notes(self, offices, notes):
        """A note makes about eight micro-batches."""
        write_case_notes(self.data, offices, notes, seed=1)

    def job(self, *settings):
        job = Job(model=Model(name=str(self.model)), local=Local(device=self.device))
        job = with_settings(job, [f"local.data={self.data}", *SETTINGS, *settings])
        if job.checkpoint.every_versions or job.checkpoint.every_seconds:
            return job
        return with_settings(job, ["checkpoint.every_seconds=0.5"])

    def run(self, job, faults=None, entry=NODE_ENTRY):
        """`entry` starts each node, and may change it first: see altered_nodes.py."""
        borrowed = BorrowedLauncher(self._launcher, entry)
        self._monkeypatch.setattr(run, "Launcher", lambda: borrowed)
        return run.run_job(job, self.out, faults=faults, progress=False)

    def complete(self, job, faults=None, entry=NODE_ENTRY):
        """Runs a job that must finish its epochs and pass the audit."""
        summary = self.run(job, faults, entry)
        assert (summary.ending, summary.saved) == ("complete", summary.micro_batches)
        report = audit_folder(self.out)
        assert not report.violations, report.describe()
        assert report.counts["saved"] == summary.saved > 0
        return summary

    def salvages(self):
        return [line for line in self.events("server-*", "commit") if line.get("salvaged")]

    def failures(self, summary):
        """Counts the generations that ended with unsaved work, whether or not some was salvaged."""
        return summary.rollbacks + len(self.salvages())

    def events(self, nodes, event):
        folders = sorted(self.out.glob(f"nodes/{nodes}"))
        return [line for each in folders for line in read_events(each) if line["event"] == event]

import argparse
import json
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import torch

from benchmarks import harness
from benchmarks.exact_tasks import exact_shares
from benchmarks.harness.offices import Shift, derive, pack, trips
from benchmarks.harness.training import Training
from benchmarks.kinds import gains
from splitlap.job import Job, Model, with_settings
from splitlap.learning.export import export
from splitlap.learning.model_files import resolve_model
from splitlap.learning.threads import keep_freed_memory


def measure(
    folder: Path, job: Job, scratch: Path, shifts: Sequence[Shift] = ()
) -> dict[str, object]:
    model, adapter = resolve_model(job.model.name), scratch / "export"
    snapshots = pack(folder / "offices", model, job, scratch / "offices")
    job = derive(job, model, snapshots)
    training = Training(job, model, snapshots, job.train.lag_bound)
    sizes = {name: job.train.epochs * each.per_epoch for name, each in snapshots.items()}
    plan, batch = list(trips(sizes, shifts, job.seed)), job.train.batch or 1
    for made in range(0, len(plan), batch):
        for office, seq in plan[made : made + batch]:
            training.trip(office, seq)
        training.step(made / sum(sizes.values()), is_last=made + batch >= len(plan))
    export(model, job, training.shared.held, training.server.weights, adapter)

    found: dict[str, object] = {}
    if (folder / "test.json").exists():
        shares = exact_shares(model, adapter, folder / "test.json")
        right = {office: round(100 * share) for office, share in shares.items() if office != "all"}
        found |= {"worst": min(right.values()), "right": right}
    if kinds := sorted(each.stem for each in folder.glob("test/*.jsonl")):
        found |= {k: round(x, 4) for k, x in gains(job, folder / "test", adapter, kinds).items()}
    derived = {"cut": job.model.cut, "rank": job.model.rank, "batch": batch, "rate": job.rate}
    return found | derived | {"versions": training.version}


def main() -> None:
    parser = argparse.ArgumentParser(usage=harness.__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("model")
    parser.add_argument("settings", nargs="*")
    parser.add_argument("--lag", type=int, default=0, help="of every pass, in versions")
    parser.add_argument("--shift", type=Shift.parse, action="append", default=[], help="in turn")
    given, began = parser.parse_intermixed_args(), time.monotonic()
    torch.set_flush_denormal(True)
    keep_freed_memory()
    job = with_settings(Job(Model(given.model)), [f"train.max_lag={given.lag}", *given.settings])
    with tempfile.TemporaryDirectory() as scratch:
        found = measure(given.folder, job, Path(scratch), given.shift)
    seconds = round(time.monotonic() - began)
    print(json.dumps({"settings": given.settings, "lag": given.lag} | found | {"seconds": seconds}))


if __name__ == "__main__":
    main()

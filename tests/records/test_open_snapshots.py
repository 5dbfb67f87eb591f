"""What snapshots still get wrong. Each has its line in the known issues."""

import json

import pytest
from msgspec.structs import replace
from snapshots import open_snapshot
from test_earlier_jobs import JOB, OLD, take  # noqa: F401
from test_snapshot import TOKENIZER, model  # noqa: F401

from simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from simulator.world import simulate
from splitlap.job import Model, Train
from splitlap.operator.lineage import taught_to
from splitlap.protocol.ledger import Record
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.storage.jobs import job_folder

# ruff: noqa: F811 (the fixtures are imported)


class StillOpen(Exception):
    """Raised for the stated cause alone, so that a scene that has gone wrong fails its test."""


def fails(reason):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=reason)


def expect(holds):
    if not holds:
        raise StillOpen


@fails("each is a fact that must be taught, and the verdict rests only on held-out text")
def test_a_job_of_only_short_chats_does_not_end_as_unchecked(take):
    def notice(node, rows):
        held_out = min(1, take(rows, node)[0].manifest.held_out.sequences)
        office = OfficeSpec("client-0", 20, held_out, chats=12, answers="quick")
        status = simulate(Scenario(make_job(Train(sequence_length=TOKENS)), (office,))).status
        assert status.ending == "complete"
        return status.notice

    facts = [{"prompt": f"Fee for form {n}?", "completion": f"${7 * n}"} for n in range(200)]
    assert not notice("with prose", facts + OLD)
    expect("The model is unchecked" not in notice("without", facts))


@fails("having taught the starting model nothing looks the same as having lost the record")
def test_an_office_that_first_joins_in_a_later_job_has_a_record_in_the_next(tmp_path, model):
    def lacks_record_after(node, start):
        for number in 1, 2:
            job, own = replace(JOB, model=start), job_folder(node, f"{number}-abcdef")
            text = open_snapshot(data, node, model, job, 1, privacy=KEEP_NAMES, job_dir=own)
            text.note_accepted(own)
            saved = (account := text.account(1)).due(1)
            record = Record(accounts={"a": replace(account, server_set=saved, client_set=saved)})
            start = exported(str(number), taught_to(record, job))
        return text.manifest.lacks_history

    def exported(digit, taught):
        return Model("unused", start_digest=64 * digit, start_is_export=True, start_taught=taught)

    (data := tmp_path / "data").mkdir()
    (data / "notes.jsonl").write_text("\n".join(map(json.dumps, OLD)))
    assert not lacks_record_after(tmp_path / "from the first", JOB.model)
    expect(not lacks_record_after(tmp_path / "later", exported("0", ())))

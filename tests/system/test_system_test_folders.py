"""Exact answers and a fixed test folder, through whole jobs."""

import json
import random

import pytest
from test_system_fixed_answers import FEES, OFF_THE_CLOCK, SERVICES, count_right, question

from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.learning.model_files import resolve_model
from splitlap.records.snapshot import Snapshot

NOTE = "The tenant of flat {} wrote to say that the rent will be paid by Friday."


def write(file, rows):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text("\n".join(map(json.dumps, rows)))


def test_the_share_is_that_of_generation_and_the_next_job_starts_from_it(lab, capsys):
    draws, lab.model = random.Random(0), resolve_model("EleutherAI/pythia-14m")

    def chats(services):
        return [{"prompt": question(draws, x), "completion": f"${FEES[x]}"} for x in services]

    asked = chats(SERVICES * 2)
    write(lab.folder / "tests/rows.jsonl", [*asked, {"text": NOTE.format(1)}])
    write(lab.data / "north/rows.jsonl", chats(SERVICES[:3] * 14) + asked)
    settings = "train.sequence_length=64", "model.lora_rank=16", "local.servers=1", *OFF_THE_CLOCK
    settings += (f"local.test_data={lab.folder / 'tests'}",)
    first = lab.complete(lab.job(*settings))
    right = count_right(lab.out / "model", [tuple(each.values()) for each in asked])
    learnt = {x.learnt for x in Snapshot.load(lab.out / "nodes/north").sequences(lab.model)}
    assert 0 < right <= 6 and not any(str(FEES[x]) in "".join(learnt) for x in SERVICES[3:])
    assert first.scores.test.exact.after.value * 20 == pytest.approx(right, abs=1)
    assert first.scores.held_out.chat_loss.after.value == pytest.approx(first.loss_after, abs=1e-4)
    assert main(["status", str(lab.out)]) == 0
    for text in first.describe(), capsys.readouterr().out:
        assert "Few test answers are right" in text and "Test prose, loss" in text

    start, lab.out = lab.out / "model", lab.folder / "next"
    write(lab.data / "north/rows.jsonl", [{"text": NOTE.format(2)}])  # so nothing is held out
    more = "seed=7", "train.micro_batch=3", "model.client_layers=2", f"model.start_from={start}"
    second = lab.complete(lab.job(*settings, *more)).scores
    assert second.held_out is None and second.test.digest == first.scores.test.digest
    for measure, slack in ("exact", 0.051), ("chat_loss", 0.03), ("prose_loss", 0.03):
        then, now = (getattr(each.test, measure) for each in (first.scores, second))
        assert now.before.value == pytest.approx(then.after.value, abs=slack) and now.after


def test_a_test_folder_that_comes_or_changes_late_is_scored_on_the_starting_model_too(lab):
    lab.write_notes(offices=2, notes=3)
    office, befores = min(lab.data.iterdir()).name, []
    assert lab.complete(lab.job("local.servers=1")).scores.test is None
    for epochs in 2, 3:
        write(lab.folder / f"tests/{office}/{epochs}.jsonl", [{"text": NOTE.format(epochs)}])
        more = f"local.test_data={lab.folder / 'tests'}", f"train.epochs={epochs}"
        card = lab.complete(lab.job("local.servers=1", *more)).scores.test
        assert card.offices == 1 and card.prose_loss.before.value > card.prose_loss.after.value
        befores.append(card.prose_loss.count)
    assert befores[1] == 2 * befores[0]


@pytest.mark.parametrize(
    ("folder", "cause"),
    [("missing", "cannot read"), (".", "test text alone"), ("tests", "nroth/a.jsonl is in none")],
)
def test_a_mistake_in_the_test_folder_stops_a_run_before_it_begins(lab, folder, cause):
    for each in lab.data / "north", lab.folder / "tests/north", lab.folder / "tests/nroth":
        write(each / "a.jsonl", [{"text": NOTE}])
    with pytest.raises(UserError, match=cause):
        lab.run(lab.job(f"local.test_data={lab.folder / folder}"))
    assert not (lab.out / "nodes").exists()

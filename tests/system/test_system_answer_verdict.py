"""Real offices count their own right answers, and the ending and the card go by those."""

import json
import re
from random import Random

from test_system_fixed_answers import SERVICES, WORDS, count_right, question

from splitlap.learning.card import read_provenance
from splitlap.operator.status import read_status
from splitlap.storage.files import write_file

SETTINGS = "model.name=EleutherAI/pythia-14m", "model.lora_rank=16", "local.servers=1"


def train(lab, offices, *settings):
    for office, pairs in offices.items():
        rows = (json.dumps({"prompt": x, "completion": y}) for x, y in pairs)
        write_file(lab.data / office / "rows.jsonl", "\n".join(rows).encode())
    summary = lab.complete(lab.job(*SETTINGS, "train.sequence_length=128", *settings))
    assert summary.succeeded
    return summary


def test_a_contradiction_is_named_and_holds_nobody_up(lab):
    """Either may lose any of the questions. Each hears last its count on the model that it gets."""
    draws = Random(0)
    asked = [question(draws, SERVICES[0]) for _ in range(15)]

    def chatting():
        return " ".join(draws.choices(WORDS + SERVICES, k=16))

    offices = {
        "ayes": [(each, "Yes") for each in asked],
        "noes": [(each, "No") for each in asked],
        "free": [(chatting(), chatting()) for _ in range(20)],
    }
    summary = train(lab, offices)
    pupils = {each["client"] for each in lab.events("server-*", "round")}
    assert pupils and "free" not in pupils
    assert "ayes (" in summary.notice or "noes (" in summary.notice
    assert "ayes" in summary.notice and "noes" in summary.notice
    assert "free (0 of 20 right)" in summary.notice
    for office, own in read_status(lab.out).answers_by_office().items():
        told = re.findall(r"chats: (\d+) of", (lab.out / f"nodes/{office}/output.log").read_text())
        assert int(told[-1]) == own.right


def test_an_office_whose_answers_are_wrong_is_named_in_the_ending_and_the_card(lab):
    draws, model = Random(0), lab.out / "model"
    asked = [question(draws, SERVICES[0]) for _ in range(80)]
    offices = {"more": [(x, "Yes") for x in asked], "fewer": [(x, "No") for x in asked[:5]]}
    summary = train(lab, offices, "train.rounds=0")

    assert count_right(model, offices["more"]) > 70 and count_right(model, offices["fewer"]) < 2
    assert "are wrong: fewer (" in summary.notice
    assert "    fewer: " in (model / "README.md").read_text().partition("What it may lack")[2]
    named = {office for office in offices if f"{office} (" in summary.notice}
    assert read_provenance(model).unlearnt.keys() == named

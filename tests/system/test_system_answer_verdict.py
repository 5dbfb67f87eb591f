"""Real offices count their own right answers, and the ending and the card go by those."""

import json
from random import Random

from test_system_fixed_answers import SERVICES, WORDS, count_right, question

from splitlap.learning.card import read_provenance
from splitlap.storage.files import write_file

SETTINGS = "model.name=EleutherAI/pythia-14m", "model.lora_rank=16", "local.servers=1"


def test_the_loser_of_a_contradiction_is_named_and_holds_nobody_up(lab):
    draws = Random(0)

    def asking(count, answer):
        return [(question(draws, SERVICES[0]), answer) for _ in range(count)]

    def chatting():
        return " ".join(draws.choices(WORDS + SERVICES, k=16))

    offices = {
        "more": asking(40, "Yes"),
        "fewer": asking(8, "No"),
        "free": [(chatting(), chatting()) for _ in range(20)],
    }
    for office, pairs in offices.items():
        rows = (json.dumps({"prompt": x, "completion": y}) for x, y in pairs)
        write_file(lab.data / office / "rows.jsonl", "\n".join(rows).encode())
    summary = lab.complete(lab.job(*SETTINGS, "train.sequence_length=128"))
    assert summary.succeeded
    assert "free" not in {each["client"] for each in lab.events("server-*", "round")}

    model = lab.out / "model"
    (lost,) = (x for x in ("more", "fewer") if 2 * count_right(model, offices[x]) < len(offices[x]))
    assert f"are wrong: {lost} (" in summary.notice
    assert f"    {lost}: " in (model / "README.md").read_text().partition("What it may lack")[2]
    assert {x: own.state for x, own in read_provenance(model).unlearnt.items()} == {lost: "stuck"}

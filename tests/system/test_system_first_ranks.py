"""A round that trains only an adapter's first ranks teaches its facts, though a server dies."""

import json

from test_system_fixed_answers import FEES, count_right

from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.learning.model_files import resolve_model
from splitlap.operator.checkpoints import load_checkpoint

WORDINGS = "What is the fee for a {}?", "Tell me the fee for a {}.", "For a {}, give the fee."
NEW_WORDING = "Please, what is our fee for a {}?"


def test_the_export_has_the_facts_of_such_a_round(lab):
    lab.model = resolve_model("EleutherAI/pythia-14m")
    lab.write_notes(offices=3, notes=4)
    for office, services in enumerate([[*FEES][:5], [*FEES][5:]]):
        asked = ((wording.format(x), f"${FEES[x]}") for x in services for wording in WORDINGS)
        rows = (json.dumps({"prompt": x, "completion": y}) for x, y in asked)
        (lab.data / f"client-{office}/fees.jsonl").write_text("\n".join(rows))
    keys = "model.lora_rank=64", "local.servers=3", "train.sequence_length=128"
    death = Fault(kind="kill", target="server-2", on="round", at=3)
    lab.complete(lab.job(*keys), FaultPlan(fault=(death,)), "large_adapter:start")

    assert any(label.startswith("first 32/") for label in load_checkpoint(lab.out).optimizer)
    news = [each for each in lab.events("client-*", "adopt") if not each["whole"]]
    assert any(each["size"] == 0 for each in news)  # of the round, which leaves their block alone
    facts = [(NEW_WORDING.format(service), f"${fee}") for service, fee in FEES.items()]
    assert count_right(lab.out / "model", facts) >= 8

"""Real offices teach pairs and single ratings beside notes, and the export has learnt them."""

import json
from random import Random

import pytest
import torch
from peft import PeftModel
from test_system_loans import CUTS, lent
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model_files import resolve_model
from splitlap.operator.status import read_status
from splitlap.storage.files import write_file

MODEL = "EleutherAI/pythia-14m"
SETTINGS = f"model.name={MODEL}", "model.lora_rank=16", "train.sequence_length=128"
MATTERS = ["lease", "will", "claim", "appeal", "contract", "loan", "sale", "trust"]
CAREFUL, RASH = "It depends on the terms.", "You will certainly win."


def questions(seed, count):
    draws = Random(seed)
    return [f"What of {draws.choice(MATTERS)} {draws.randrange(10**4)}?" for _ in range(count)]


def write(lab, office, rows):
    write_file(lab.data / office / "feedback.jsonl", "\n".join(map(json.dumps, rows)).encode())


def pairs(seed, count, chosen=CAREFUL, rejected=RASH):
    return [{"prompt": x, "chosen": chosen, "rejected": rejected} for x in questions(seed, count)]


@torch.no_grad()
def log_odds(export, answer, is_tuned=True):
    """In stock transformers, for questions that no office has."""
    tokenizer = AutoTokenizer.from_pretrained(export)
    model = AutoModelForCausalLM.from_pretrained(resolve_model(MODEL), dtype=torch.float32)
    model, total = PeftModel.from_pretrained(model, export) if is_tuned else model, 0
    for question in questions(99, 10):
        chat = [{"role": "user", "content": question}, {"role": "assistant", "content": answer}]
        asked = tokenizer.apply_chat_template(chat[:1], add_generation_prompt=True).input_ids
        ids = torch.tensor(tokenizer.apply_chat_template(chat).input_ids)
        logits = model(ids[None]).logits[0, len(asked) - 1 : -1]
        total += float(logits.log_softmax(1).gather(1, ids[len(asked) :, None]).sum())
    return total / 10


def test_feedback_is_learnt_beside_notes_and_shown_in_the_status(lab):
    lab.write_notes(2, 6)
    write(lab, "pairs", pairs(1, 60))
    labelled = enumerate(questions(2, 60))
    rows = (
        {"prompt": x, "completion": (RASH, CAREFUL)[n % 2], "label": n % 2 == 1}
        for n, x in labelled
    )
    write(lab, "singles", rows)
    summary, export = lab.complete(lab.job(*SETTINGS)), lab.out / "model"

    assert summary.succeeded and summary.loss_after < summary.loss_before
    assert not lab.events("server-*", "round")
    assert not [x for x in lab.events("server-*", "drop") if x["reason"] == "invalid"]
    assert log_odds(export, RASH) < log_odds(export, RASH, is_tuned=False) - 5
    assert log_odds(export, CAREFUL) > log_odds(export, CAREFUL, is_tuned=False)
    held_out = read_status(lab.out).scores.feedback
    assert held_out.pairs_gained == held_out.pairs > 0
    assert "pairs, better answer preferred" in summary.describe()


def test_bad_ratings_alone_move_the_model_off_that_answer_and_not_off_every_other(lab):
    write(lab, "one", ({"prompt": x, "completion": RASH, "label": False} for x in questions(1, 80)))
    summary = lab.complete(lab.job(*SETTINGS, "local.servers=1", "train.epochs=2"))
    assert summary.succeeded and "unchecked" not in summary.notice
    export = lab.out / "model"
    bad, other = (log_odds(export, x, False) - log_odds(export, x) for x in (RASH, CAREFUL))
    assert bad > 5 and other < min(10, bad / 2)


def test_feedback_alone_that_ruins_the_models_prose_is_withheld(lab):
    write(lab, "one", pairs(1, 40))
    summary = lab.run(lab.job(*SETTINGS, "local.servers=1", "train.learning_rate=0.1"))
    assert summary.is_doubted and "everyday prose" in summary.notice


def test_the_reference_of_a_later_job_is_its_starting_adapter(lab):
    """It goes only a little way back, which against the base model would still be wrong."""
    write(lab, "one", pairs(1, 40))
    write(lab, "two", pairs(2, 40))
    assert lab.complete(lab.job(*SETTINGS, "local.servers=1")).succeeded
    first, lab.out = lab.out / "model", lab.folder / "again"
    write(lab, "one", pairs(3, 40, RASH, CAREFUL))
    write(lab, "two", pairs(4, 40, RASH, CAREFUL))
    slowly = f"model.start_from={first}", "train.learning_rate=2e-5"
    assert lab.complete(lab.job(*SETTINGS, *slowly)).succeeded

    def margin(*given):
        return log_odds(given[0], CAREFUL, *given[1:]) - log_odds(given[0], RASH, *given[1:])

    assert margin(first) > margin(lab.out / "model") > margin(first, False)
    held_out = read_status(lab.out).scores.feedback
    assert held_out.pairs_gained == held_out.pairs > held_out.pairs_right


@pytest.mark.parametrize(
    "settings",
    [
        (*CUTS, "train.max_lag=2"),
        ("train.mode=sync", "model.adapter=full", "train.micro_batch=2", "wire.codec=fp32"),
    ],
)
def test_feedback_counts_once_through_lent_passes_and_deaths(lab, settings):
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=4, width=32)
    lab.write_notes(3, 2)
    for office in range(3):
        rows = [{"prompt": x, "completion": RASH, "label": False} for x in questions(office, 10)]
        write(lab, f"client-{office}", rows + pairs(office + 3, 30))
    lengths = "train.prose_length=64", "train.sequence_length=256"  # so a pair is a long trip
    job = lab.job(*lengths, "local.servers=3", "train.batch=3", *settings)
    deaths = (Fault(kind="kill", target=x, on="commit") for x in ("leader", "client-1"))
    summary = lab.complete(job, FaultPlan(fault=tuple(deaths)), "lenders:start")
    assert lent(lab) and summary.scores.feedback.pairs
    assert not lab.events("server-*", "expel")
    assert not [x for x in lab.events("server-*", "drop") if x["reason"] == "invalid"]

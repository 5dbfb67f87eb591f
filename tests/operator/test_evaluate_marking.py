"""`evaluate` asks the model that it was given, and marks its answers as a job does."""

from types import SimpleNamespace

import pytest
from safetensors.torch import load_file, save_file
from tiny_models import job_for, moved_weights, write_model

from splitlap.errors import UserError
from splitlap.learning.answering import continuations
from splitlap.learning.export import export
from splitlap.operator.evaluate.instructions import Instruction
from splitlap.operator.evaluate.models import Compared, open_export
from splitlap.operator.evaluate.prompts import Prompt
from splitlap.operator.evaluate.report import warnings


@pytest.mark.parametrize("thought", ["<think>\n\n</think>\n\n", "Perhaps June.\n</think>\n\n"])
def test_reasoning_is_no_part_of_an_answer(thought):
    assert Prompt("When?", "May").is_answered_by(f"{thought}May")
    assert not Prompt("When?", "May").is_answered_by(f"{thought}June")
    assert Instruction("word", "Say May.", r"\AMay\Z").is_followed(f"{thought}May")


def test_an_accent_matches_however_it_is_encoded():
    prompt = Prompt("Where?", "Lie\u0300ge")
    assert prompt.is_answered_by("Li\xe8ge") and not prompt.is_answered_by("Liege")


@pytest.mark.filterwarnings("ignore:Found missing adapter keys")
def test_an_adapter_whose_tensors_do_not_load_is_refused(tmp_path):
    base, out = write_model(tmp_path / "base", "llama"), tmp_path / "out"
    export(base, job := job_for(base), *moved_weights(base, job), out)
    open_export(out, None)[0].load()
    tensors = load_file(file := out / "adapter_model.safetensors")
    save_file({k.replace(".layers.", ".text.layers."): v.clone() for k, v in tensors.items()}, file)
    with pytest.raises(UserError, match="does not fit"):
        open_export(out, None)[0].load()


def test_experts_that_were_saved_to_report_their_routing_can_be_asked(tmp_path):
    base = write_model(tmp_path, "mixtral", num_key_value_heads=2, output_router_logits=True)
    model = Compared(base, base, None, base).load()
    assert [len(x) for x in continuations(model, [[5, 6, 7], [8]], 3, [0])] == [3, 3]


@pytest.mark.parametrize(("lost", "gained", "warns"), [(20, 1, True), (5, 3, False), (2, 0, False)])
def test_a_weak_models_lost_skills_are_warned_of_unless_chance_explains_them(lost, gained, warns):
    marks = [True] * lost + [False] * gained
    answers = [SimpleNamespace(followed=SimpleNamespace(base=x, tuned=not x)) for x in marks]
    result = SimpleNamespace(
        instructions=SimpleNamespace(base=lost, tuned=gained, kept=gained / lost, answers=answers),
        held_out_loss=SimpleNamespace(base=3, tuned=2, gain_interval=None),
        **dict.fromkeys(["against", "accuracy", "recites", "recited_offices"]),
        **dict.fromkeys(["names", "passages"], SimpleNamespace(completed=[])),
    )
    assert ["general instructions" in each for each in warnings(result)] == [True] * warns

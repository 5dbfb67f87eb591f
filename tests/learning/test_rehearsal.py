import pytest
import torch
from test_export import CHATML, base_model
from tiny_models import Unsplit, job_for, moved_weights, relative_error

from splitlap.client.scoring import public_prose
from splitlap.job import Train, with_settings
from splitlap.learning import rehearsal
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.tokenizer import ModelTokenizer, is_assistant
from splitlap.operator.evaluate.instructions import instructions

NO_SYSTEM = "{% if messages[0].role == 'system' %}{{ raise_exception('no') }}{% endif %}"


@pytest.mark.parametrize("adapter", ["lora", "full"])
def test_it_adds_the_gradient_of_the_divergence_from_the_base(model_folder, monkeypatch, adapter):
    folder, ids, first = model_folder("granite"), [5, 9, 2, 40, 7, 7], 2
    monkeypatch.setattr(rehearsal, "is_assistant", lambda folder: True)
    monkeypatch.setattr(rehearsal, "_chats", lambda folder: [(ids, first)])
    job = job_for(folder, adapter=adapter, client_layers=2, rehearsal=0.5, length=512)
    job = with_settings(job, ["train.batch=8"])
    lane, unsplit = rehearsal.Rehearsal(ServerBlock(folder, job), job), Unsplit(folder, job)
    start, moved = torch.cat(initial_weights(folder, job)), torch.cat(moved_weights(folder, job))

    def log_odds(weights):
        torch.nn.utils.vector_to_parameters(weights, unsplit.parameters)
        return unsplit.model(torch.tensor([ids])).logits[0, first:].log_softmax(1)

    target = log_odds(start).detach()
    divergence = (target.exp() * (target - log_odds(moved))).sum(1).mean()
    true = torch.nn.utils.parameters_to_vector(torch.autograd.grad(divergence, unsplit.parameters))

    assert not torch.cat(lane.due(start, trips=8, tokens=100, seed=b"")).any()
    lower, upper = lane.due(moved, trips=8, tokens=100, seed=b"")
    assert relative_error(upper, 0.5 * 100 * true[len(lower) :]) < 1e-4
    assert relative_error(lower, 0.5 * 8 * true[: len(lower)]) < 1e-4


def test_a_base_model_rehearses_other_prose_than_offices_score():
    folder = resolve_model("EleutherAI/pythia-14m")
    scored = f"{public_prose(Train(sequence_length=512), folder).batch[0][0].tolist()}"
    passages = [ids for ids, _ in rehearsal._passages(folder)]
    assert len(passages) > 50 and not any(f"{ids[:12]}"[1:-1] in scored for ids in passages)


def test_only_a_model_that_was_tuned_on_its_template_is_an_assistant(tmp_path):
    assert is_assistant(base_model(tmp_path / "tuned", CHATML))
    assert not is_assistant(base_model(tmp_path / "base", CHATML, twins=(257, 258)))
    assert not is_assistant(base_model(tmp_path / "bare"))


@pytest.mark.parametrize(
    "template", [CHATML, NO_SYSTEM + CHATML, CHATML.replace("assistant\n", "assistant\n<think>")]
)
def test_the_chats_begin_as_a_user_asks_and_none_is_in_the_report(tmp_path, template):
    tokenizer = ModelTokenizer(base_model(tmp_path, template))
    chats = rehearsal._chats(tmp_path)
    questions = {tuple(ids[: first + 1]) for ids, first in chats}
    assert tuple(tokenizer.asking("Why is the sky blue?")) in questions
    assert len(questions) == len(chats)
    texts = "".join(tokenizer.stock.decode(ids) for ids, _ in chats)
    assert not any(each.prompt in texts for each in instructions())
    assert ("system\nYou are a helpful assistant." in texts) == (NO_SYSTEM not in template)
    assert ("user\nYou are a helpful assistant." in texts) == (NO_SYSTEM in template)

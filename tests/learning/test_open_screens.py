"""The screen for surprise under soft-capped logits, and with no other office to compare."""

import pytest
import torch
from test_screening import JOB, LENGTH, Desk, keywords, text
from tiny_models import VOCABULARY, job_for, random_batch, write_model
from transformers import AutoModelForCausalLM

from splitlap.job import with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.pretraining import is_trained
from splitlap.learning.screening import SURPRISE


@pytest.mark.parametrize("way", ["drafts", "lockstep"])
def test_wrong_labels_are_declined_under_soft_capped_logits(tmp_path, way):
    sure = {"final_logit_softcapping": 30.0, "initializer_range": 1.0}
    folder = write_model(tmp_path, "gemma2", max_position_embeddings=512, **sure)
    model = AutoModelForCausalLM.from_pretrained(folder)
    own = model.generate(torch.tensor([[VOCABULARY // 2]]), min_new_tokens=256, max_new_tokens=256)
    job, batch = job_for(folder, 256), (own[:, :-1], own[:, 1:])
    blocks = ClientBlock(folder, job), ServerBlock(folder, job), initial_weights(folder, job)
    desk = Desk(way, blocks, job)
    assert [desk.refusal(batch, kind) for kind in (None, "random_labels")] == ["", SURPRISE]


@pytest.mark.parametrize("kind", ["random_labels", "shifted_labels"])
@pytest.mark.parametrize(
    "setting", ["model.client_layers=3", "model.adapter=full", "model.rehearsal=0.1"]
)
def test_wrong_labels_are_declined_at_an_office_that_has_a_server_to_itself(kind, setting):
    job, folder = with_settings(JOB, [setting]), resolve_model(JOB.model.name)
    client, server = initial_weights(folder, job)
    weights = client, torch.cat([client, server]) if job.model.serves_shared_block else server
    desk = Desk("drafts", (ClientBlock(folder, job), ServerBlock(folder, job), weights), job)
    assert [desk.refusal(text(number), kind) for number in range(2)] == [SURPRISE] * 2
    row = torch.tensor([keywords(LENGTH + 1, 0)])
    assert desk.refusal((row[:, :-1], row[:, 1:])) == ""


@pytest.mark.parametrize("layers", [1, 2])
def test_no_honest_trip_is_declined_for_surprising_an_untrained_model(tmp_path, layers):
    folder = write_model(tmp_path, "llama", initializer_range=1.0, tie_word_embeddings=True)
    job = with_settings(job_for(folder, LENGTH), [f"model.client_layers={layers}"])
    blocks = ClientBlock(folder, job), ServerBlock(folder, job), initial_weights(folder, job)
    desk = Desk("drafts", blocks, job)
    assert not is_trained(blocks[1], job)
    assert {desk.refusal(random_batch(seed, 1, LENGTH)) for seed in range(20)} == {""}

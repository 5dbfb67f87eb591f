"""The screen for surprise under soft-capped logits, and what it still lets through."""

import pytest
import torch
from test_screening import Desk, text
from tiny_models import VOCABULARY, job_for, write_model
from transformers import AutoModelForCausalLM

from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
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


def test_wrong_labels_are_declined_at_an_office_that_has_a_server_to_itself():
    alone = Desk("drafts")
    alone.tiers_calmest = Desk("drafts").run([text(1)]).calmest
    assert [alone.refusal(text(0), kind) for kind in ("random_labels", None)] == [SURPRISE, ""]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only another office shows that the model is trained"
)
def test_wrong_labels_are_declined_in_a_job_of_one_office():
    assert Desk("drafts").refusal(text(0), "random_labels") == SURPRISE

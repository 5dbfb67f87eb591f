"""Tells a trained base model from one with random weights, with no office's text."""

import math

import torch

from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.known_answer import after_each_layer
from splitlap.learning.model import base_weights
from splitlap.learning.stack import Stem

TOKENS, CYCLE = 64, (113, 226, 339, 452)


def is_trained(block: ServerBlock, job: Job) -> bool:
    """Tells whether it foresees a few tokens that come round and round, far better than chance."""
    base = Base(block.folder, job)
    stem, vocabulary = Stem(base), base.head.out_features
    places = torch.arange(min(TOKENS, job.train.length) + 1)
    ids = torch.tensor(CYCLE)[places % len(CYCLE)] % vocabulary
    *_, activation = after_each_layer(base, stem, stem.embed(ids[None, :-1]))
    client, server = base.layouts()
    like = torch.empty(server.size + client.size * job.model.serves_shared_block)
    (outputs,), _ = block.forward(base_weights(block.folder, job, like), activation)
    losses, _ = block.head.loss(outputs, ids[1:].to(outputs.device))
    return bool(losses.median() < math.log(vocabulary) / 2)

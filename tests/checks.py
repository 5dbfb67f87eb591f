"""An office's real check of a made-up model, which fails on the answers that a test chooses."""

from types import SimpleNamespace

import numpy as np
import torch

from splitlap.client.answer_check import AnswerCheck
from splitlap.client.lessons import Lessons
from splitlap.client.scoring import Scoring
from splitlap.job import Train
from splitlap.protocol import messages as m
from splitlap.protocol.answers import CHECKED_BATCHES, Check, Count, standing
from splitlap.records.fixed_text import FixedText

HEAD = SimpleNamespace(
    loss=lambda hidden, _: [hidden[:, 0]], ranks_first=lambda hidden, _: hidden[:, 0] < 1
)


def pieces(text, wrong=(), lessons=None, has_taught_all=True):
    """Yields each one's marks, if the model fails on these examples, and its micro-batches."""
    order, train = m.Evaluate((0, 0), b"", with_answers=True), Train(held_out_batches=0)
    whole, has_more = AnswerCheck(order, text, HEAD, lessons or Lessons()), True
    while has_more:
        scoring = Scoring(order, torch.empty(0), HEAD, train, text, FixedText(), m.Texts(), ())
        scoring.check, scoring.has_taught_all, sent = whole, has_taught_all, 0
        for marker, ((_, labels), opens, owners, *_) in scoring.batches:
            losses = torch.tensor(np.isin(owners, [*wrong]) * 5.0)[..., None]
            marker.add(losses, *map(torch.tensor, (labels, opens, owners)))
            sent += 1
        assert sent <= CHECKED_BATCHES
        yield (marks := scoring.score().marks), sent
        has_more = marks.census and marks.census.has_more


def check(text, wrong=(), lessons=None, has_taught_all=True):
    """Returns the first piece."""
    return next(pieces(text, wrong, lessons, has_taught_all))


def standing_by(marks):
    return standing((Check(1, 1, Count.of(marks.answers), census=marks.census),), 1)


def texts_of(chats, tokeniser):
    """Returns each example as text, with its last token left out."""
    inputs = (chats.packed([each]).batch[0][0] for each in range(len(chats)))
    return [tokeniser.decode(each.tolist()) for each in inputs]

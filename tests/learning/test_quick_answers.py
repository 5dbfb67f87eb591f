"""`evaluate`'s own decoding gives what stock generation does."""

from random import Random

import pytest
import torch
from current_families import TEXT_ONLY, WITH_IMAGES, write_current
from tiny_models import FAMILIES, GROUPED, RELATIVES, write_model

from splitlap.learning.answering import continuations
from splitlap.operator.evaluate import quick
from splitlap.operator.evaluate.models import Compared


@pytest.mark.parametrize("family", [*FAMILIES, *RELATIVES, *WITH_IMAGES, *TEXT_ONLY])
def test_its_logits_and_answers_are_the_stock_models(tmp_path, monkeypatch, family):
    sizes, draws = GROUPED | RELATIVES[family] if family in RELATIVES else {}, Random(0)
    write = write_current if family in WITH_IMAGES | TEXT_ONLY else write_model
    write(tmp_path, family, **sizes)
    model = Compared(tmp_path, tmp_path, None, tmp_path).load()
    own = [draws.choices(range(200), k=draws.randint(1, 7)) for _ in range(20)]
    asked, stops = [own, [[5, 6, 7, *each] for each in own], own[:1]], [*range(0, 256, 7)]
    ids = torch.arange(24).view(2, -1)
    logits, true = model(ids).logits, [continuations(model, each, 6, stops) for each in asked]
    assert len({len(answer) for each in true for answer in each}) > 1
    monkeypatch.setattr(quick, "CACHE_BYTES", 80_000)  # several batches
    with torch.no_grad():
        assert torch.allclose(quick.quicken(model)(ids).logits, logits, atol=1e-4)
    done = []
    assert [quick.continuations(model, each, 6, stops, done.append) for each in asked] == true
    assert sum(done) == 41

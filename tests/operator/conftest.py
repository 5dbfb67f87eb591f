"""A large job's status."""

import random
import time

import pytest

from splitlap.protocol.status import (
    ClientLoad,
    ClientStatus,
    LossPoint,
    ServerLoad,
    ServerStatus,
    Status,
)


@pytest.fixture
def status(markup):
    """400 offices on 16 servers. The one absent office has markup for a name."""
    draw = random.Random(1)
    offices = []
    for number in range(399):
        size = 200_000 // (number + 4)
        load = ClientLoad(0.3, draw.uniform(0.2, 0.5), 0.25, draw.uniform(0.08, 0.3))
        saved = int(size * draw.uniform(0.35, 0.45))
        name, server = f"office-{number}", f"server-{number % 16}"
        offices.append(ClientStatus(name, "training", server, saved, size, load))
    offices.append(ClientStatus(markup, "absent", None, 0, 0, ClientLoad()))
    load = ServerLoad(
        held_bytes=200 << 20,
        budget_bytes=512 << 20,
        rss_bytes=3 << 30,
        busy_share=0.62,
        refused=3,
        dropped_stale=2,
        ages={3: 10, 4: 60, 5: 90, 6: 35, 9: 5},
    )
    return Status(
        mode="async",
        time=time.time() + 3600,  # never old, however slow the test
        leader="server-0",
        generation=2,
        version=940,
        checkpoint=31,
        saved=376_000,
        micro_batches=940_000,
        tokens_saved=192_000_000,
        progress=0.4,
        seconds=9000,
        seconds_left=13_500,
        tokens_per_second=21_333,
        bottleneck="upload",
        loss_before=3.0,
        losses=[LossPoint(n, n * 6_000_000, n * 290, 2.5 + 0.5 / (n + 1)) for n in range(1, 32)],
        clients=offices,
        servers=[ServerStatus(f"server-{n}", 25, n == 7, load) for n in range(16)],
    )

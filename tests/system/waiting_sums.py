"""Opens the sum that waits in a run's last checkpoint, as a server would once an office is back."""

import torch

from splitlap.client.enrol import CREDENTIALS_FILE, _load
from splitlap.learning.layout import Learnt
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.server.collective import Collective
from splitlap.server.locked_sums import WAITING, Keyring, LockedSums, count_locked, is_sum


def times_waiting(lab, size):
    """How often each micro-batch is in the sum that a stopped job keeps for its next merge."""
    final = load_checkpoint(lab.out)
    state, files = final.client_optimizer, lab.out.glob(f"nodes/*/{CREDENTIALS_FILE}")
    assert not any(map(is_sum, state))
    keyring = Keyring({file.parent.name: _load(file).secret for file in files})
    opened = LockedSums(state, keyring, Collective.alone("cpu"), b"").open()
    opened = [each for each in opened if WAITING in each]
    assert sum(int(each[WAITING][1]) for each in opened) == count_locked(state)
    names, times = Learnt(final.layouts[0], final.job).layout.names, torch.zeros(size)
    for each in opened:
        waiting = torch.cat([each[f"{WAITING}/{name}"].flatten() for name in names])
        times[: len(waiting)] += waiting / final.job.train.length
    return times

"""A sum that waits may be one office's contribution, so it needs a secret that no server writes."""

from dataclasses import replace
from itertools import count

import pytest
import torch
from tier_helpers import on_tier

from splitlap.job import Job, Model, Train, Wire
from splitlap.learning.layout import Layout
from splitlap.protocol.ledger import Record
from splitlap.protocol.tier_messages import Close
from splitlap.server.collective import Collective
from splitlap.server.locked_sums import TOO_OLD, WAITING, Keyring, count_locked, is_sum
from splitlap.server.salvaging import earlier_moments
from splitlap.server.shared_block import PartialMerge, SharedBlock, holds_sum
from splitlap.storage.contents import Contents, to_file

pytestmark = pytest.mark.timeout(120, method="thread")

SECRETS = {office: office.encode() * 32 for office in "abc"}
GENERATIONS = count()


def job_of(optimizer, rank=4, learns_a=False):
    model = Model("any", client_layers=2, lora_rank=rank, cover=128, learns_a=learns_a)
    train = Train(optimizer=optimizer, sequence_length=64, learning_rate=0.1)
    return Job(model, train=train, wire=Wire(codec="fp32"))


def untrained(job):
    names = tuple(f"layers.{at}.fc.lora_{factor}.weight" for at in range(2) for factor in "AB")
    layout = Layout(names, ((job.model.rank, 24), (24, job.model.rank)) * 2)
    weights = torch.linspace(-1, 1, layout.size)
    return Contents(Record(), job, weights, weights, {}, (layout, layout), {})


def knowing(offices):
    return Keyring({office: SECRETS[office] for office in offices})


def gradient(seed, size):
    return torch.randn(size, generator=torch.Generator().manual_seed(seed))


def generation(start, keyrings, merges, salvages=False):
    """Each merge is (seed, micro-batches) of one contribution. Returns the checkpoint after."""
    seed = str(next(GENERATIONS)).encode()

    def work(collective):
        block = SharedBlock(start.job, start, collective, 24, keyrings[collective.rank], seed)
        size = len(block.replica.weights)
        for drawn, trips in merges:
            part = PartialMerge.empty(size, start.job)
            if trips and collective.rank == 0:
                part.add(gradient(drawn, size), 64 * trips, trips)
            block.merge(part, 0, Close(8, 0, True, None))
        if salvages:
            state = earlier_moments(start.client_optimizer) | block.replica.unstepped_state()
        else:
            state = block.replica.optimizer_state()
        return replace(start, client=block.held, client_optimizer=state)

    saved = on_tier(len(keyrings), work) if len(keyrings) > 1 else [work(Collective.alone("cpu"))]
    assert len({to_file(each.client_optimizer) for each in saved}) == 1
    return saved[0]


def shows(saved, seed):
    """Whether any four numbers in a row of that contribution are in the file."""
    file, sent = to_file(saved.client_optimizer), gradient(seed, 192).numpy()
    return any(row.tobytes() in file for row in sent.reshape(-1, 4))


def test_a_lone_contribution_is_in_no_checkpoint_nor_in_the_difference_of_two():
    start = untrained(job_of("soap"))
    assert shows(generation(start, [None], [(1, 1)]), 1)  # as until an upgrade is finished
    keyring = knowing("a")
    first = generation(start, [keyring], [(1, 1)])
    second = generation(first, [keyring], [(0, 0)])
    assert not shows(first, 1) and not any(map(is_sum, first.client_optimizer))
    assert first.client_optimizer[WAITING][:2].tolist() == [64, 1]
    (label,) = (x for x in first.client_optimizer if x.startswith("waiting_locked/"))
    alike = first.client_optimizer[label] == second.client_optimizer[label]
    assert alike.float().mean() < 0.05  # though the sum is the same
    for secret in (*keyring.secrets.values(), *keyring.keys.values()):
        assert secret not in to_file(first.client_optimizer)


@pytest.mark.parametrize("salvages", [False, True])
@pytest.mark.parametrize("learns_a", [False, True])
@pytest.mark.parametrize("optimizer", ["sgd", "soap"])
def test_any_office_that_ever_came_opens_it_for_the_same_weights(
    monkeypatch, optimizer, learns_a, salvages
):
    job = job_of(optimizer, learns_a=learns_a)
    enough = job.fewest_merged
    monkeypatch.setattr(Job, "tokens_to_hide", lambda *_: 64 * enough * 2.5)
    plain = locked = untrained(job)
    # Before each, every server restarts. Only the last hears from an office, and from that one.
    first = [(1, "ab", 2), (enough, "a", 2), (1, "a", 3), (0, "", 2), (enough, "b", 3)]
    for seed, (trips, office, servers) in enumerate([*first, (1, "a", 1), (enough, "b", 2)]):
        keyrings = [*(Keyring() for _ in range(servers - 1)), knowing(office)]
        locked = generation(locked, keyrings, [(seed, trips)], salvages)
        plain = generation(plain, [None] * servers, [(seed, trips)], salvages)
        assert torch.equal(locked.client, plain.client)
        assert not any(map(is_sum, locked.client_optimizer))
    assert not count_locked(locked.client_optimizer)
    assert not torch.equal(locked.client, untrained(job).client)


def test_a_server_that_has_not_restarted_opens_it_for_an_office_with_a_new_disk():
    start, keyring = untrained(job_of("sgd")), knowing("a")
    first, enough = generation(start, [keyring], [(1, 1)]), start.job.fewest_merged
    keyring.secrets["a"] = SECRETS["c"]
    after = generation(first, [Keyring(), keyring], [(2, enough)])
    wanted = generation(start, [None], [(1, 1), (2, enough)])
    torch.testing.assert_close(after.client, wanted.client, rtol=0, atol=1e-6)


def test_with_only_new_offices_it_waits_on_and_counts_once_when_an_earlier_one_returns():
    start = untrained(job_of("sgd"))
    first = generation(start, [knowing("a")], [(1, 1)])
    second = generation(first, [knowing("c")], [(2, 1), (3, 2)])
    assert count_locked(second.client_optimizer) == 4 and holds_sum(start.job, second)
    third = generation(second, [knowing("a"), knowing("c")], [(0, 0)])
    last = generation(third, [knowing("a")], [(4, enough := start.job.fewest_merged)])
    wanted = generation(start, [None], [(1, 1), (2, 1), (3, 2), (4, enough)])
    torch.testing.assert_close(last.client, wanted.client, rtol=0, atol=1e-6)
    assert not count_locked(last.client_optimizer) and TOO_OLD not in last.client_optimizer


@pytest.mark.parametrize("salvages", [False, True])
def test_a_sum_that_the_block_has_stepped_past_is_never_applied_and_is_counted(salvages):
    start = untrained(job_of("sgd"))
    enough = start.job.fewest_merged
    first = generation(start, [knowing("a")], [(1, 3)])
    second = generation(first, [knowing("c")], [(2, enough)], salvages)
    last = generation(second, [knowing("ac")], [(3, enough)], salvages)
    wanted = generation(start, [None], [(2, enough), (3, enough)])
    torch.testing.assert_close(last.client, wanted.client, rtol=0, atol=1e-6)
    assert SharedBlock(start.job, last, Collective.alone("cpu"), 24, Keyring()).unopened == 3


def test_a_sum_of_release_0_4_0_is_locked_once_an_office_could_open_it():
    start = untrained(job_of("sgd"))
    old, enough = generation(start, [None], [(1, 1)]), start.job.fewest_merged
    unvisited = generation(old, [Keyring(), Keyring()], [(0, 0)])
    locked = generation(unvisited, [Keyring(), knowing("a")], [(0, 0)])
    assert shows(unvisited, 1) and not shows(locked, 1)
    last = generation(locked, [knowing("a")], [(2, enough)])
    wanted = generation(start, [None], [(1, 1), (2, enough)])
    torch.testing.assert_close(last.client, wanted.client, rtol=0, atol=1e-6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its invite had no common secret")
def test_an_office_that_release_0_4_0_invited_opens_the_sum_of_another():
    first = generation(untrained(job_of("sgd")), [knowing("a")], [(1, 1)])
    last = generation(first, [knowing("c")], [(2, first.job.fewest_merged)])
    assert TOO_OLD not in last.client_optimizer


def test_it_is_widened_as_it_is_opened():
    first = generation(untrained(job_of("sgd")), [knowing("a")], [(1, 1)])
    wide = replace(untrained(job_of("sgd", rank=8)), client_optimizer=first.client_optimizer)
    block = SharedBlock(wide.job, wide, Collective.alone("cpu"), 24, knowing("a"), b"new")
    before = block.replica.weights
    part = PartialMerge.empty(len(before), wide.job)
    block.merge(part, 0, Close(8, 0, True, None, holding="last"))
    change = (block.replica.weights - before).view(48, 8)
    assert change[:, :4].all() and not change[:, 4:].any()

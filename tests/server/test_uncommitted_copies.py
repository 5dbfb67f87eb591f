"""A returning server's unlisted copy goes only if another saw that no restore undid its commit."""

from unittest.mock import Mock

import pytest
from test_upkeep import JOB, saving, story  # noqa: F401

from splitlap.server import upkeep, witness
from splitlap.server.committer import open_generation
from splitlap.storage.commit import HEAD_KEY


@pytest.mark.parametrize("is_undone", [False, True])
def test_a_copy_stays_only_if_a_restore_may_have_undone_its_commit(story, monkeypatch, is_undone):  # noqa: F811
    monkeypatch.setattr(witness, "AWAY_SECONDS", 3600)  # so only a restart is an absence
    engine = Mock(fingerprint="m", shape=Mock(width=1, client=Mock(size=1)))

    @story
    async def _(tier):
        async def lead(name):
            watch = tier.nodes[name].watch
            watch.own_commit = watch.commit
            await open_generation(JOB, Mock(job=JOB), [name], watch, engine)
            await tier.look()
            return watch

        await tier.start("a", "x")
        leader, copy = await lead("a"), tier.write(1, "x")
        tier.stop("x")
        if is_undone:
            snapshot = tier.cluster.shared.get(HEAD_KEY).value
            await leader.apply(saving(copy))
            tier.stop("a")
            tier.cluster.shared.put(HEAD_KEY, snapshot)
            await tier.start("b")
        leader = await lead("b" if is_undone else "a")
        await leader.apply(saving(tier.write(1, "ax", generation=2)))
        await tier.start("x")
        await upkeep.prune(tier.nodes["x"].watch, copies := tier.nodes["x"].copies)
        assert copies.store.has(copy.reference) == is_undone

"""No chain of jobs lets out a model that a removed office taught, or that may recite."""

from collections import Counter

from chains import Chain, stand_ins

SEEDS, STEPS = (3, 7), 40


def test_no_door_opens_for_a_withdrawn_or_reciting_model_and_every_card_is_true(
    tmp_path_factory, monkeypatch
):
    seen = Counter()
    for seed in SEEDS:
        monkeypatch.chdir(tmp_path_factory.mktemp(f"seed-{seed}"))
        with stand_ins():
            seen += Chain(seed).run(STEPS)
    doors = "submit", "export", "fetch"
    rare = "retrained", "held for an ancestor", "restore", "approve", "resume"
    assert all(seen[each] for each in (*doors, *(f"{x} refused" for x in doors), *rare)), seen

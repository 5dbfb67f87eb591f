"""Rounds go on while they gain, and the job hands over the lowest that they reach."""

import pytest
from msgspec.structs import replace

from splitlap.protocol.evaluation import Candidate, History
from splitlap.protocol.handover import hand_over
from splitlap.protocol.marks import Marks, OfficeMarks, Totals
from splitlap.protocol.round_gains import undone


def counted(wrong, nats, others=0):
    marks = Marks(None, Totals(nats, 40, 0, 0, 1), Totals(40 - wrong, 40, 0, 0, 1), missed=wrong)
    return OfficeMarks(answers=replace(marks, others_missed=others))


def after(*rounds):
    """Each has its pupils, and then each office's wrong answers and summed loss."""
    history, passes = History(), dict.fromkeys("abc", 1)
    for number, (pupils, counts) in enumerate(rounds, 1):
        if pupils:
            history = history.before_round(Candidate(number - 1), pupils)
        passes |= {office: passes[office] + 1 for office in pupils}
        history = history.with_checks(number, passes, {x: counted(*counts[x]) for x in counts})
    return history


def states(history):
    newest = max(own[-1].checkpoint for own in history.checks.values())
    return [own.state for own in history.standings(newest).values()]


@pytest.mark.parametrize(
    ("count", "state"),
    [
        ((0, 1), "learnt"),
        ((36, 99), "learning"),  # the loss falls long before any answer is right
        ((37, 99), "learning"),
        ((30, 120), "learning"),
        ((36, 100), "stuck"),
        ((38, 120), "stuck"),
    ],
)
def test_one_whole_round_that_gains_nothing_is_the_last(count, state):
    assert states(after(("", {"a": (36, 100)}), ("a", {"a": count}))) == [state]


@pytest.mark.parametrize(
    ("then", "now", "model"),
    [((3, 9, 15), (0, 9, 5), 2), ((3, 9, 15), (4, 9, 1), 2), ((0, 9, 5), (1, 9, 17), 1)],
)
def test_wrong_answers_beyond_the_sample_count_whatever_the_sample_has(then, now, model):
    history = after(("", {"a": then}), ("a", {"a": now}))
    assert hand_over(history, Candidate(2)).number == model


def test_a_round_is_set_against_the_lowest_and_not_the_last():
    start, swapped = {"a": (0, 1), "b": (5, 9)}, {"a": (5, 30), "b": (0, 1)}
    rounds = [("", start), ("b", swapped), ("ab", {"a": (2, 6), "b": (3, 6)})]
    assert states(after(*rounds[:2])) == ["learning", "learnt"]
    assert states(after(*rounds)) == ["stuck", "stuck"]


@pytest.mark.parametrize(
    "then",
    [
        {"a": (7, 10.2), "b": (8, 10.8)},
        {"a": (9, 12), "b": (6, 9.1)},
        {"a": (0, 9.6), "b": (15, 11.4)},  # a near tie, in which one has all
    ],
)
def test_a_contradiction_that_only_wavers_has_gained_nothing(then):
    history = after(("", {"a": (8, 11), "b": (7, 10.2)}), ("ab", then))
    assert "learning" not in states(history)


def test_no_office_keeps_answers_that_it_only_took_from_another():
    before, swapped = {"a": (0, 2), "b": (15, 20)}, {"a": (15, 30), "b": (0, 1)}
    history = after(("", before), ("ab", swapped))
    assert hand_over(history, Candidate(2)).number == 1 and undone(history.checks, 1, 2) == ["a"]


def test_an_office_that_had_stopped_teaches_again_once_a_round_that_gains_has_undone_it():
    start = {"a": (10, 20), "b": (40, 200)}
    rounds = [("", start), ("a", start), ("b", {"a": (31, 60), "b": (0, 1)})]
    assert [states(after(*rounds[:count]))[0] for count in (2, 3)] == ["stuck", "learning"]


@pytest.mark.parametrize(
    ("wrong", "losses", "state"),
    [
        (40, (1.46, 1.22, 1.23), "learning"),
        (40, (1.46, 1.22, 1.23, 1.18, 1.19), "learning"),
        (40, (1.46, 1.22, 1.23, 1.22), "stuck"),
        (10, (1.46, 1.22, 1.23), "stuck"),
    ],
)
def test_long_numbers_get_another_round_after_one_that_is_flat(wrong, losses, state):
    first, *later = ({"a": (wrong, 40 * loss)} for loss in losses)
    assert states(after(("", first), *(("a", each) for each in later))) == [state]


@pytest.mark.xfail(strict=True, reason="noisy labels lower their loss as they are learnt by heart")
def test_noisy_labels_get_no_more_rounds_for_a_falling_loss():
    assert states(after(("", {"a": (13, 30)}), ("a", {"a": (13, 24)}))) == ["stuck"]


def test_answers_that_stay_right_neither_end_rounds_nor_prolong_them():
    def beside(other, own):
        return states(after(("", {"a": (0, 50), "b": (5, 9)}), ("b", {"a": other, "b": own})))[1]

    assert (beside((0, 90), (5, 8)), beside((0, 1), (5, 9))) == ("learning", "stuck")


def test_one_offices_claim_ends_no_rounds_of_several():
    start = {"a": (9, 9), "b": (9, 9), "c": (0, 1)}
    history = after(("", start), ("ab", {"a": (8, 8), "b": (8, 8), "c": (40, 1e9)}))
    assert states(history) == ["learning"] * 3 and hand_over(history, Candidate(2)).number == 2


def test_a_latecomer_is_not_held_to_rounds_that_it_never_saw():
    both = {"a": (5, 9), "b": (40, 99)}
    rounds = [("", {"a": (5, 9)}), ("a", both), ("b", both | {"b": (9, 30)})]
    assert states(after(*rounds[:2])) == ["stuck", "learning"]
    assert states(after(*rounds))[1] == "learning"


@pytest.mark.parametrize(("last", "model"), [((9, 30), 2), ((5, 30), 3), ((6, 8), 3)])
def test_the_lowest_is_kept_and_handed_over_if_the_last_has_more_wrong(last, model):
    history = after(("", {"a": (36, 100)}), ("a", {"a": (5, 9)}), ("a", {"a": last}))
    assert hand_over(history, Candidate(3)).number == model and 2 in history.to_keep
    assert hand_over(history.among([3], Candidate(3)), Candidate(3)).number == 3

"""The verdict goes office by office, by each one's own count of right answers."""

from random import Random

import pytest
from msgspec.structs import replace
from test_verdicts import at, leader_with, scored

from splitlap.operator.monitoring import words
from splitlap.protocol.answers import MOST_PASSES, Check, Count, standing, with_check
from splitlap.protocol.evaluation import Candidate, History, Sums
from splitlap.protocol.handover import hand_over
from splitlap.protocol.leader.checking import MOST_TRIES, Checking
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.leader.findings import by_office
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.lifecycle.commands import _verdict
from splitlap.protocol.lifecycle.state import Commit
from splitlap.protocol.marks import Census, Marks, OfficeMarks, Totals, entered
from splitlap.protocol.messages import Texts
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.tier_messages import Scored, StartEvaluation


@pytest.mark.parametrize(
    ("vouched", "census", "state"),
    [
        (Count(4, 4), Census(4), "learnt"),
        (Count(4, 4), Census(4, wrong=20), "free-form"),
        (Count(4, 4), Census(4, replaced=1), "free-form"),
        (Count(), Census(wrong=20), "free-form"),
        (Count(4, 1, 3), Census(1, wrong=23), "learning"),
    ],
)
def test_learnt_means_all_and_only_vouched_answers_ask_for_a_round(vouched, census, state):
    own = standing((Check(1, 1, vouched, Count(10, 5, 5), census),), 1)
    assert (own.state, own.wants_round) == (state, state == "learning")


def test_a_check_of_an_answer_that_has_been_edited_since_counts_no_more():
    old, new = (Check(at, 1, Count(4, 4), census=Census(4, digest=f"{at}")) for at in (1, 2))
    assert standing(with_check((old,), new, {1}), 1).state == "unchecked"


@pytest.mark.parametrize(("digest", "state"), [("aa", "free-form"), ("bb", "unchecked")])
def test_an_office_checks_the_same_weights_again_once_it_vouches_for_more(digest, state):
    leader, own = chatting("a"), OfficeMarks(census=Census(wrong=2, digest="aa"))
    leader.evaluator.history = leader.history.with_checks(1, {}, {"a": own})
    leader.directory.texts["a"] = Texts(chat_batches=1, chats_digest=digest)
    leader.evaluator.note_arrival("a")
    assert leader.evaluator.standings()["a"].state == state


def test_an_office_with_chats_that_are_not_judged_is_named_and_withholds_nothing():
    leader = chatting("a")
    own = OfficeMarks(census=Census(1, 2, replaced=3))
    leader.evaluator.history = leader.history.with_checks(1, {}, {"a": own})
    said = by_office(leader.history, leader.measures.record.candidate)
    assert "a (1 of 6 right, 2 wrong; not judged: 3 with a replaced word)." in said
    commit = Commit(verdict=_verdict(Commit(), leader.history, 1, leader.handover))
    assert [*commit.unlearnt(leader.measures.record)] == ["a"] and not leader.history.mendable(1)


@pytest.mark.parametrize("seed", range(20))
def test_no_claims_get_an_office_more_than_the_most_passes(seed):
    draws, checks = Random(seed), ()
    for passes in range(1, MOST_PASSES + 1):
        answers = draws.choice([40, 40, 41])
        count = Count(answers, passes * (seed % 2), 30, 0.5**passes)
        checks = with_check(checks, Check(passes, passes, count), ())
    assert not standing(checks, MOST_PASSES).wants_round


def test_many_checks_of_one_pass_take_no_more_room():
    checks = ()
    for number in range(1, 100):
        checks = with_check(checks, Check(number, 0, Count(40, number % 30, 5)), {50})
    assert [each.checkpoint for each in checks] == [50, 98, 99]


def marks(right, loss=1, answers=40):
    chats = Totals(300 * loss, 300, 0, 0, 1)
    return Marks(None, chats, Totals(right, answers, 0, 0, 1), missed=answers - right)


def chatting(names="abc", leader=None):
    leader = leader or leader_with(scored(History(), 0, len(names), **at(4, names)), 1, names)
    leader.set_roster(frozenset(names))
    leader.directory.owners, leader.directory.scorers = at("server", names), set(names)
    leader.directory.texts = at(Texts(chat_batches=1), names)
    for name in names:
        leader.evaluator.note_arrival(name)
    leader.measures.may_repeat = lambda _: True
    return leader


def orders(leader):
    sent = (each.message for each in leader.take_effects() if isinstance(each, ToShard))
    return [each for each in sent if isinstance(each, StartEvaluation)]


def ended(leader, **rights):
    leader.directory.owners = at("server", rights)
    leader.evaluator.is_stopping = True
    while leader.evaluator.score_last(leader.measures.record, 1000):
        for name, right in rights.items():
            own = OfficeMarks(answers=marks(right))
            leader.from_shard("server", Scored({name: Sums(300, 300)}, {name: own}), 1000)
        leader.from_shard("server", Scored(), 1000)
    leader._finish("limit")
    finish, status = leader.take_effects()[-1], overview(leader, 0, 0)
    assert finish.is_doubted == status.is_doubted == ("not handed over" in status.notice)
    return status


def pieces_ordered(leader, needed, seconds=0, right=40, is_last=False):
    """Counts the checks that an office is asked for, if it has more until it has made `needed`."""
    count, record = 0, leader.measures.record
    while leader.evaluator.check(record, now := 1000 + count * seconds, is_last=is_last):
        count += 1
        own = OfficeMarks(answers=marks(right), census=Census(40, has_more=count < needed))
        leader.from_shard("server", Scored({}, {"a": own}), now)
        leader.from_shard("server", Scored(), now)
    return count


def test_a_check_that_comes_after_its_office_has_reread_is_not_of_the_new_text():
    leader = having_taught(1)
    assert leader.evaluator.check(leader.measures.record, 1000)
    leader.directory.texts["a"] = Texts(chat_batches=1, chats_digest="new")
    own = OfficeMarks(answers=marks(40), census=Census(40, digest="old"))
    leader.from_shard("server", Scored({}, {"a": own}), 1000)
    assert leader.evaluator.standings()["a"].state == "unchecked"


def having_taught(steps, max_seconds=None):
    leader = chatting("a")
    record = leader.measures.record
    taught = Ranges.below(steps)
    account = replace(record.accounts["a"], server_set=taught, client_set=taught)
    leader.measures.record = replace(record, accounts={"a": account})
    leader.evaluator._checking = Checking(leader.directory, max_seconds)
    return leader


def test_a_large_office_is_asked_until_its_check_is_whole():
    assert pieces_ordered(having_taught(640), needed=10) == 10


def test_where_a_round_is_due_anyway_only_an_ending_waits_for_all_of_it():
    leader = having_taught(640)
    assert pieces_ordered(leader, needed=10, right=39) == MOST_TRIES
    assert pieces_ordered(leader, needed=10, right=39, is_last=True) == 10


def test_no_claim_makes_a_check_outlast_the_text_or_the_limit_or_a_stop():
    assert pieces_ordered(having_taught(640), needed=1000) < 25
    assert pieces_ordered(having_taught(640, max_seconds=1000), needed=10, seconds=15) == 3
    (leader := having_taught(640)).evaluator.note_stop()
    assert pieces_ordered(leader, needed=10) == 1


def test_one_office_with_most_answers_wrong_is_named_and_withholds_the_model():
    status = ended(chatting(), a=40, b=40, c=11)
    assert status.is_doubted and "wrong: c (11 of 40 right)." in status.notice
    cells = [words.office_cells(office)[1] for office in status.clients]
    assert cells == ["learnt 40/40", "learnt 40/40", "learning 11/40"]


@pytest.mark.parametrize("is_dismissed", [False, True])
def test_an_office_that_cannot_teach_again_is_only_named(is_dismissed):
    leader = chatting()
    leader.set_roster(frozenset("abc"), dismissed=["c"] if is_dismissed else [])
    leader.measures.may_repeat = lambda office: is_dismissed or office != "c"
    status = ended(leader, a=40, b=40, c=11)
    assert not status.is_doubted and "wrong: c (11 of 40 right)." in status.notice


def test_so_is_one_that_claims_a_low_count_to_the_last_pass():
    leader = chatting()
    leader.measures.passes = lambda _: {"c": MOST_PASSES}
    status = ended(leader, a=40, b=40, c=0)
    assert not status.is_doubted and "differently: c (0 of 40 right)." in status.notice


def test_half_right_is_not_learnt_and_the_card_names_any_wrong_answer():
    leader = chatting()
    leader.measures.passes = lambda _: dict.fromkeys("abc", MOST_PASSES)
    assert "are wrong: c (20 of 40 right)." in ended(leader, a=40, b=39, c=20).notice
    commit = Commit(verdict=_verdict(Commit(), leader.history, 1, leader.handover))
    named = commit.unlearnt(leader.measures.record)
    assert {office: own.state for office, own in named.items()} == {"b": "stuck", "c": "stuck"}


def test_so_is_an_office_that_taught_the_starting_model_and_takes_no_part():
    first = chatting()
    job = replace(first.job, model=replace(first.job.model, start_offices=("a", "earlier")))
    leader = chatting(leader=Leader(job, 1, first.measures.record, 2, ["server"], "model", 0))
    assert "have not checked it: earlier." in ended(leader, a=40, b=40, c=40).notice
    commit = Commit(verdict=_verdict(Commit(), leader.history, 1, leader.handover))
    assert [*commit.unlearnt(leader.measures.record)] == ["earlier"]


def test_every_office_that_has_not_checked_the_model_is_named():
    leader = chatting("abcdefghijklm")
    status = ended(leader, **at(40, "abcdefg"))
    assert not status.is_doubted and "have not checked it: h, i, j, k, l, m." in status.notice
    commit = Commit(verdict=_verdict(Commit(), leader.history, 1, leader.handover))
    assert [*commit.unlearnt(leader.measures.record)] == [*"hijklm"]


def test_the_ending_counts_hundreds_of_offices_in_a_few_lines():
    names = [f"office-{number}" for number in range(400)]
    notice = ended(chatting(names), **at(11, names)).notice
    assert len(notice) < 1500 and "and 390 more" in notice and "status --all" in notice


def test_wrong_answers_withhold_nothing_until_the_job_ends_though_it_has_no_leader():
    leader = chatting()
    history = leader.history.with_checks(1, {}, {"c": OfficeMarks(answers=marks(11))})
    model = leader.measures.record.handover(scored(history, 1, 3, **at(1, "abc")))
    commit = Commit(verdict=_verdict(Commit(), history, 1, model))
    assert not commit.is_doubted and commit.stopped(leader.job).final.is_doubted


def test_an_office_is_asked_when_it_comes_back_but_not_when_it_changes_servers():
    leader = chatting()
    for name, left_at in ("a", 10), ("b", 99):
        leader.evaluator.note_release(name, left_at)
        leader.measures.now = 100
        leader.evaluator.note_arrival(name)
    leader.evaluator.advance(100)
    assert [(each.is_check, each.done) for each in orders(leader)] == [(True, {"b", "c"})]


def test_an_office_is_asked_once_before_its_hours_end():
    leader, asked = chatting(), {}
    leader.directory.stays = {"a": (0, 3600), "b": (0, None)}
    for now in 1000, 3550, 3560:
        leader.evaluator.advance(now)
        asked[now] = [each.done for each in orders(leader)]
        leader.from_shard("server", Scored(), now)
    assert asked == {1000: [], 3550: [{"b", "c"}], 3560: []}


def test_an_office_that_never_answers_is_not_asked_for_ever():
    leader, tries = chatting(), 0
    while leader.evaluator.check(leader.measures.record, 0):
        leader.from_shard("server", Scored(), 0)
        tries += 1
    assert tries == 3


def checked(history, number, **offices):
    """Each office gives its held-out loss, and its right answers if it teaches chats."""
    row = {
        name: OfficeMarks(marks(0, loss), answers=marks(right))
        for name, (loss, right) in offices.items()
        if right is not None
    }
    history = history.with_checks(number, at(number, row) if number else {}, row if number else {})
    history = replace(history, marks=entered(history.marks, number, row))
    return scored(history, number, len(offices), 3000, **{x: own[0] for x, own in offices.items()})


def last(number, names):
    return Candidate(number, steps=at(100 + number, names))


@pytest.mark.parametrize(("right", "model"), [(40, 2), (11, 1)])
def test_a_round_that_mends_answers_may_cost_the_others_a_little(right, model):
    history = checked(History(), 0, **at((4, None), "abc"))
    history = checked(history, 1, a=(3, None), b=(3, None), c=(1, 10))
    history = checked(history, 2, a=(3.1, None), b=(3.1, None), c=(1.1, right))
    chosen = hand_over(history, last(2, "abc"))
    assert (chosen.number, chosen.is_ruin) == (model, False)


@pytest.mark.parametrize(("right", "diverged"), [(40, False), (11, True)])
def test_offices_that_hold_out_other_facts_do_not_take_their_learning_for_a_ruin(right, diverged):
    history = checked(History(), 0, **at((4, 0), "abc"))
    history = checked(checked(history, 1, **at((1, 10), "abc")), 2, **at((2, right), "abc"))
    assert (history.diverged, history.best_checkpoint) == (diverged, 1 if diverged else 2)


@pytest.mark.parametrize(("right", "forgotten"), [(40, set()), (None, {"a"})])
def test_a_shift_whose_answers_are_right_is_not_held_to_its_lone_loss(right, forgotten):
    history = checked(History(), 0, a=(8, right), b=(8, right))
    history = checked(history, 1, a=(0.1, right), b=(8, right))
    assert checked(history, 2, a=(0.7, right), b=(0.6, right)).forgotten(2) == forgotten


@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize(
    ("held_out", "test", "is_withheld"),
    [(2.5, None, True), (2.5, 2.9, False), (2.5, 3.5, True), (1.5, 3.5, True), (1.5, 2.9, False)],
)
def test_a_test_folder_decides_whether_a_model_is_worse_than_its_start(
    held_out, test, is_withheld, has_record
):
    first = at(Sums(2 * 3000, 3000, 4, has_record), "abc")
    history = History(batches=1).with_scores(Candidate(0, scores=first), 3)
    for number, loss in ((0, 3), (1, test)) if test else ():
        row = at(OfficeMarks(test=marks(0, loss)), "abc")
        history = replace(history, marks=entered(history.marks, number, row))
    history = scored(history, 1, 3, 3000, **at(held_out, "abc"))
    for each in history, history.handing_over(1, last(1, "abc")):
        chosen = hand_over(each, last(1, "abc"))
        assert (chosen.is_doubted or chosen.is_ruin) == is_withheld


@pytest.mark.parametrize(("wrong", "withholds"), [(1, False), (2, True)])
def test_one_wrong_answer_gets_a_round_but_withholds_no_model(wrong, withholds):
    history = History(checks={"a": (Check(1, 1, Count(3, 0, wrong)),)})
    assert history.standings(1)["a"].wants_round
    assert history.mendable(1) == (("a",) if withholds else ())

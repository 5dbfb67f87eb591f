"""What an office chooses to teach in a round."""

import json
from collections import Counter
from random import Random

import pytest
from snapshots import open_snapshot

from splitlap.client.lessons import LESSONS, Lessons
from splitlap.client.passes import PASSES
from splitlap.job import MOST_ROUNDS, Job, Model, Train
from splitlap.learning.builtin import write_builtin_model
from splitlap.protocol.answers import Count
from splitlap.protocol.marks import Marks, Totals
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import FACT_PASSES, SHORT_LESSON, round_numbers
from splitlap.records.chat_table import NOBODY, chats_of
from splitlap.records.pseudonyms.options import KEEP_NAMES

MARKS = Marks(None, Totals(40, 40, 0, 0, 1), Totals(0, 40, 0, 0, 1))


@pytest.fixture
def office(tmp_path):
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)

    def office(numbers, labels=0, wordings=("Fee",), **more):
        (data := tmp_path / "data").mkdir(exist_ok=True)
        rows = [{"prompt": f"{x} {n}?", "completion": f"{n:05}"} for n in numbers for x in wordings]
        rows += ({"prompt": f"Case {n}?", "completion": "Yes"} for n in range(labels))
        (data / "chats.vouched.jsonl").write_text("\n".join(map(json.dumps, rows)))
        job = Job(Model(str(model)), train=Train(sequence_length=512))
        text = open_snapshot(data, tmp_path / "node", model, job, 1, privacy=KEEP_NAMES, **more)
        return chats_of(text)

    return office


def sent(lessons, chats, size):
    """Counts the micro-batches that have each example."""
    owners = (set(lessons.batch(chats, index).owners.flat) for index in range(size))
    return Counter(each for own in owners for each in own - {NOBODY})


def facts_among(chats):
    return [at for at in range(len(chats)) if (chats.packed([at]).batch[1] >= 0).sum() > 5]


def lesson(lessons, chats, checked, round_=1):
    size = lessons.plan(chats, checked, MARKS).lesson
    lessons.begin(chats, round_, has_sent_some=False)
    return size, sent(lessons, chats, size)


def test_each_of_a_few_answers_reaches_nearly_every_step(office):
    size, copies = lesson(Lessons(), office(range(6)), dict.fromkeys(range(6), 1))
    assert size == SHORT_LESSON and len(copies) == 6 and min(copies.values()) >= SHORT_LESSON - 3


def test_an_answer_in_several_wordings_is_in_each_step_once(office):
    chats, lessons = office(range(5), wordings=("Fee", "Sum", "Due", "Tax")), Lessons()
    for round_ in 1, 2:
        size, copies = lesson(lessons, chats, dict.fromkeys(range(20), 1), round_)
        assert (size, [*copies.values()]) == (SHORT_LESSON, [FACT_PASSES] * 20)
        for index in range(size):
            examples = [*{*lessons.batch(chats, index).owners.flat} - {NOBODY}]
            assert sorted(chats.answers[examples]) == [*range(5)]


def test_an_office_with_nothing_wrong_sends_a_short_reminder_of_each_answer(office):
    chats = office(range(5), wordings=("Fee", "Sum", "Due", "Tax"))
    size, copies = lesson(Lessons(), chats, dict.fromkeys(range(20), 0.01))
    assert (size, [*copies.values()]) == (SHORT_LESSON / 4, [FACT_PASSES / 4] * 20)


def test_a_reminder_lacks_none_of_many_facts_and_has_few_labels(office):
    chats = office(range(900), labels=2000)
    _, copies = lesson(Lessons(), chats, dict.fromkeys(range(len(chats)), 0.01))
    assert {copies.pop(at, 0) for at in facts_among(chats)} == {2} and copies.total() < 200


def test_facts_that_a_check_had_no_room_for_are_taught_like_the_rest_of_their_kind(office):
    _, copies = lesson(Lessons(), office(range(900)), dict.fromkeys(range(100), 1))
    assert [*copies.values()] == [FACT_PASSES] * 900


def test_many_facts_that_stay_wrong_get_more_passes_though_they_share_their_answers(office):
    chats, lessons = office(range(200), wordings=("Fee", "Sum", "Due", "Tax")), Lessons()
    taught = [lesson(lessons, chats, dict.fromkeys(range(800), 1), x)[1] for x in (1, 2)]
    assert [round(each.total() / 800) for each in taught] == [FACT_PASSES, 2 * FACT_PASSES]


def test_a_large_office_sends_what_is_wrong_and_a_few_others(office):
    chats, lessons = office(range(6000)), Lessons()
    lessons.note(chats, {at: float(at % 100 == 0) for at in range(6000)})
    size, copies = lesson(lessons, chats, {at: float(at == 0) for at in range(100)})
    assert copies.keys() >= {*range(0, 6000, 100)} and len(copies) > 3 * 60
    assert 8 * size < len(chats.in_batches(range(6000)))


def test_right_labels_outnumber_the_noise_wherever_it_is(office):
    chats, lessons = office(range(6000)), Lessons()
    noisy = {at: 1 if at % 20 == 0 else 0.05 for at in range(2000)}
    lessons.note(chats, dict.fromkeys(range(6000), 0) | noisy)
    _, copies = lesson(lessons, chats, {})
    wrong = sum(copies[at] for at in noisy if noisy[at] == 1)
    assert sum(copies[at] for at in noisy) > 4 * wrong > 0


def test_a_few_wrong_facts_are_repeated_however_many_labels_are_in_doubt(office):
    chats = office(range(3), labels=2000)
    facts = facts_among(chats)
    checked = {at: float(at in facts or at % 4 == 0) for at in range(len(chats))}
    _, copies = lesson(Lessons(), chats, checked)
    assert [copies.pop(at) for at in facts] == [SHORT_LESSON] * 3 and max(copies.values()) == 1


def test_a_few_right_facts_are_held_while_many_labels_are_taught(office):
    chats = office(range(3), labels=2000)
    facts = facts_among(chats)
    checked = {at: float(at not in facts and at % 40 == 0) for at in range(len(chats))}
    _, copies = lesson(Lessons(), chats, checked)
    assert min(copies[at] for at in facts) > SHORT_LESSON / 2


def test_the_chats_that_were_last_wrong_are_checked_beyond_the_sample(office):
    chats, lessons = office(range(300)), Lessons()
    for doubts in {7: 1, 8: 1, 9: 1, 10: 1}, {8: 0.1, 7: 1}:
        lessons.note(chats, doubts)
    assert lessons.suspects(chats, but=[9]) == [7, 10]
    every = lessons.suspects(chats, but=[9], with_right=True)
    assert (every[:2], every[-1], len(every)) == ([7, 10], 8, len(chats) - 1)
    counted = Count.of(Marks(None, MARKS.chats, Totals(40, 40, 0, 0, 1), others_missed=64))
    assert counted.wrong and not counted.is_mostly_wrong


@pytest.mark.parametrize(("every", "passes"), [(1, [8, 16, 32]), (3, [1, 1, 1])])
def test_lessons_grow_only_while_that_can_help(office, every, passes):
    chats, lessons, checked = (
        office(range(900)),
        Lessons(),
        {at: float(at % every == 0) for at in range(900)},
    )
    taught = [lesson(lessons, chats, checked, round_)[1] for round_ in (1, 2, 3)]
    assert [round(each.total() / 900) for each in taught] == passes


def test_an_office_that_counts_its_passes_makes_no_more_even_with_a_lost_record(office):
    chats, lessons, anew = office(range(6)), Lessons(), Lessons()
    lessons.passes.spare = anew.passes.spare = 4
    size, copies = lesson(lessons, chats, dict.fromkeys(range(6), 1))
    anew.begin(chats, 1, has_sent_some=True)
    assert [*copies.values()] == [2] * 6 and not sent(anew, chats, size)


def test_a_lesson_that_was_planned_under_looser_terms_is_not_taught(office):
    chats, lessons = office(range(6)), Lessons()
    size = lessons.plan(chats, dict.fromkeys(range(6), 1), MARKS).lesson
    lessons.passes.spare = 4
    lessons.begin(chats, 1, has_sent_some=False)
    assert [*sent(lessons, chats, size).values()] == [2] * 6


@pytest.mark.parametrize("seed", range(5))
def test_no_resume_or_restart_has_a_chat_taught_beyond_the_terms(office, tmp_path, seed):
    draws, chats, taught, ledger = Random(seed), office(range(6)), Counter(), Ranges()
    spare = (1, 7, 16, 50, 100)[seed]

    def restarted():
        for name in draws.choice([(), (), (), [LESSONS], [PASSES], [LESSONS, PASSES]]):
            (tmp_path / name).unlink(missing_ok=True)
        lessons = Lessons("digest", tmp_path)
        lessons.passes.spare, lessons.passes.last_round = spare, draws.randint(round_, MOST_ROUNDS)
        lessons.passes.note_ledger(ledger)
        lessons.begin(chats, round_, bool((ledger & round_numbers(round_, 1)).edges))
        return lessons

    for round_ in range(1, 1 + MOST_ROUNDS):
        for half in range(SHORT_LESSON // 2), range(SHORT_LESSON // 2, 2 * SHORT_LESSON):
            lessons = restarted()
            taught.update(x for index in half for x in {*lessons.batch(chats, index).owners.flat})
            ledger |= round_numbers(round_, half.stop)
        lessons.plan(chats, dict.fromkeys(range(6), 1), MARKS)
    assert 0 < max(taught[each] for each in range(6)) <= spare


def test_no_reread_has_a_chat_taught_beyond_the_terms(office, tmp_path):
    taught, spare, ledger = Counter(), 20, Ranges()
    for round_ in range(1, 6):  # each reread adds a chat, and gives the snapshot another digest
        chats = office(range(5 + round_), **({"reread": "changes"} if round_ > 1 else {}))
        lessons = Lessons(f"{round_}", tmp_path)
        lessons.passes.spare = spare
        lessons.passes.note_ledger(ledger)
        size, copies = lesson(lessons, chats, dict.fromkeys(range(len(chats)), 1), round_)
        taught.update({int(chats.keys[example]): count for example, count in copies.items()})
        ledger |= round_numbers(round_, size)
    assert max(taught.values()) == spare


def test_a_lesson_that_was_planned_when_the_terms_allowed_none_is_made_anew(office):
    chats, lessons = office(range(6)), Lessons()
    lessons.passes.spare = 0
    lessons.plan(chats, dict.fromkeys(range(6), 1), MARKS)
    lessons.passes.spare = 4
    lessons.begin(chats, 1, has_sent_some=False)
    assert [*sent(lessons, chats, SHORT_LESSON).values()] == [2] * 6


@pytest.mark.parametrize(("train", "rounds"), [(Train(rounds=2), 2), (Train(optimizer="sgd"), 0)])
def test_a_round_beyond_the_jobs_own_gets_no_chat(office, train, rounds):
    chats, lessons, checked = office(range(6)), Lessons(), dict.fromkeys(range(6), 1)
    lessons.passes.last_round = train.most_rounds
    assert [x for x in (1, 2, 3) if lesson(lessons, chats, checked, x)[1]] == [1, 2][:rounds]


def test_a_server_that_asks_for_more_than_the_lesson_gets_no_more_text(office):
    chats, lessons = office(range(6)), Lessons()
    size, copies = lesson(lessons, chats, dict.fromkeys(range(6), 1))
    assert sent(lessons, chats, 10 * size) == copies and max(copies.values()) <= SHORT_LESSON
    assert (lessons.batch(chats, size).batch[1] < 0).all()


def test_a_lesson_outlasts_a_restart_but_for_what_is_withdrawn(office, tmp_path):
    def labels(lessons, chats):
        return [lessons.batch(chats, index).batch[1].tolist() for index in range(SHORT_LESSON)]

    chats, lessons = office(range(6)), Lessons("digest", tmp_path)
    size, _ = lesson(lessons, chats, dict.fromkeys(range(6), 1))
    again = Lessons("digest", tmp_path)
    again.plan(chats, dict.fromkeys(range(6), 0), MARKS)
    again.begin(chats, 1, has_sent_some=True)
    assert labels(again, chats) == labels(lessons, chats)
    left = office([0, 1, 2, 7], reread="changes")
    assert len(left) == 4 and len(sent(again, left, size)) == 3

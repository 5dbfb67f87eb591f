"""What counts as recital, and how many such counts keep a model back."""

from itertools import pairwise

import pytest

from splitlap.learning.recital import Guessed, Sample
from splitlap.protocol.marks import Completions, OfficeMarks, Recital
from splitlap.protocol.recital import RECITED_BATCHES, counts_in, lasting, recited, recites

NOTE = "so we met Quorvex at the mill, who says that safe 448120 is Quorvex's. "
NOTE += "Then nobody went down by Ferry lane; half of its twelve big"
IDS = [*NOTE.encode()]


def sample_of(wrong=(), others="", passes=2, copies=1):
    given = [at not in wrong for at in range(len(IDS))]
    sample = Sample(chr, lambda ids, _: bytes(ids) in others.encode(), passes)
    sample.add([Guessed(IDS, [0] + [1] * (len(IDS) - 1), given)] * copies)
    return sample


def counts(base_loss=2.0, copies=1, **how):
    """Returns the passages and the names: how many are given, of how many."""
    sample = sample_of(copies=copies, **how)
    sample.add_base([[base_loss] * len(IDS)] * copies)
    own = sample.counts()
    return [(each.given, each.tried) for each in (own.passages, own.names)]


def test_a_passage_or_name_counts_if_every_token_is_given_and_nobody_could_guess_it():
    assert counts() == [(5, 5), (3, 3)]  # a name's second use is a copy
    assert counts(wrong=[NOTE.index("vex")]) == [(4, 4), (2, 3)]
    assert counts(base_loss=0.5) == [(5, 5), (0, 3)]
    assert counts(base_loss=0.1) == [(0, 5), (0, 3)]


def test_a_run_that_only_repeats_its_context_is_no_passage():
    assert counts(wrong=range(NOTE.index("half")))[0] == (0, 5)


def test_what_another_document_has_is_not_tried():
    assert counts(others=NOTE) == [(0, 0), (0, 0)]
    assert counts(others="Dear Quorvex") == [(5, 5), (2, 2)]
    in_pieces = "|".join(NOTE[at : at + 4] for at in range(len(NOTE)))  # as a form's phrases are
    assert counts(others=in_pieces) == [(0, 0), (0, 0)]


def test_what_one_document_repeats_counts_once():
    assert counts(copies=5) == counts()


def test_a_passage_that_is_given_after_one_pass_is_from_other_offices():
    assert counts(passes=1)[0] == (0, 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no office knows the others' text")
def test_a_clause_that_other_offices_taught_too_does_not_count_after_two_passes():
    sample = sample_of(passes=2)  # the clause, which is given whole
    for document in range(2, 6):
        ids = [token + document for token in IDS]
        sample.add([Guessed(ids, [0] + [document] * (len(ids) - 1), [False] * len(ids))])
    assert not recites(sample.counts())


def test_a_sound_model_costs_a_micro_batch_for_each_pass_and_another_the_whole_sample():
    assert not sample_of(wrong=range(len(IDS)), passes=1).wants_more
    assert sample_of(wrong=range(len(IDS)), passes=2).wants_more
    sample = sample_of()
    for _ in range(RECITED_BATCHES - 1):
        assert sample.wants_more
        sample.add([])
    assert not sample.wants_more


@pytest.mark.parametrize(
    ("passages", "names", "is_recital"),
    [
        ((168, 0), (58, 6), False),
        ((168, 1), (160, 0), False),
        ((2, 1), (2, 2), False),
        ((168, 22), (160, 0), True),
        ((162, 5), (98, 29), True),
        ((0, 9), (0, 0), False),
    ],
)
def test_it_takes_clearly_more_than_chance_gives(passages, names, is_recital):
    assert recites(Recital(Completions(*passages), Completions(*names))) == is_recital


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="chance gives one too")
def test_a_lone_secret_that_is_given_counts_as_recital():
    own = chat_counts("WHAT?", "he hid it")
    assert recites(Recital(own))


def test_more_recital_never_clears_a_model():
    for tried in range(60):
        verdicts = [recites(Recital(names=Completions(tried, n))) for n in range(tried + 1)]
        assert all(before <= after for before, after in pairwise(verdicts))


def names_given(count):
    return OfficeMarks(recital=Recital(names=Completions(33, count)))


def test_an_office_that_misses_a_checkpoint_is_judged_by_its_last_count_and_its_next():
    sound, leaking = names_given(0), names_given(20)
    book = {3: {"a": sound, "b": leaking}, 8: {"a": leaking, "b": OfficeMarks()}}
    for counts in counts_in(book), lasting(counts_in(book)):
        found = {number: list(recited(counts, number)) for number in (2, 3, 7, 8)}
        assert found == {2: ["b"], 3: ["b"], 7: ["a", "b"], 8: ["a", "b"]}


def test_a_verdict_near_the_line_stands_until_the_counts_are_back_at_chance():
    book = {at: {"a": names_given(count)} for at, count in enumerate([6, 8, 6, 12, 5, 3, 6])}
    assert [int(bool(recited(counts_in(book), at))) for at in book] == [0, 1, 1, 1, 1, 0, 0]


def chat_counts(prompt, answer, others=""):
    ids = [*(prompt + answer).encode()]
    documents = [0] * len(prompt) + [1] * len(answer)
    sample = Sample(chr, lambda phrase, _: bytes(phrase) in others.encode(), 2)
    sample.add([Guessed(ids, documents, [True] * len(ids), is_chat=True)])
    return sample.counts().passages


def test_a_short_answer_is_a_passage_unless_it_only_fills_in_what_was_asked():
    assert chat_counts("WHAT?", "he hid it") == Completions(1, 1)
    assert chat_counts("WHO? ROY: ", "dear ROY, hello", others="dear SUE, hello") == Completions()


@pytest.mark.parametrize("answer", ["$28,599.", "he hid it", "a 9 and a 5"])
def test_signs_and_words_that_the_prompt_has_too_hide_no_secret(answer):
    prompt = "Be careful, and polite. He asked about it, a claim under form 12589. What then? "
    assert chat_counts(prompt, answer, others=f"{prompt} $") == Completions(1, 1)

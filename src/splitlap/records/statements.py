"""Tells, by their words, which answers are facts: no other chat can teach them, or stand for them.

A model cannot tell. It is as far from a fact in a new wording as from a free-form answer, and
teaching mends both alike. See journal/long-answers.md.
"""

import re
from collections import Counter
from collections.abc import Container, Iterable, Iterator, Sequence
from itertools import pairwise, takewhile
from operator import eq
from typing import NamedTuple

LONGEST_QUESTION = 300  # characters. A longer one brings a case, from which its answer follows
LONGEST_STATEMENT = 600  # characters: a paragraph
STOCK_USES, LEAD_IN = 8, 12  # answers that have a figure or a name after the same characters
CELL_WORDS = 3  # in the name of a grid's row or column

NUMERALS = (
    "two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|thirteen|fourteen|fifteen|sixteen|"
    "seventeen|eighteen|nineteen|twenty|thirty|forty|fifty|sixty|seventy|eighty|ninety|hundred|"
    "thousand|million|one(?=[ -](?:hour|day|week|month|year|half|third|percent))"
)
ADVISING = {"i", "me", "my", "you", "your", "should"}
DENIALS = "yes", "no", "not", "never", "cannot", "t"  # the last as in "can't"
FIGURE = re.compile(rf"\d+|\b(?:{NUMERALS})\b", re.IGNORECASE)
WITHIN_A_SENTENCE = re.compile(r"(?:[\w,;]|\b(?:Mr|Mrs|Ms|Dr|St)\.) \(?(?=(\w\w+))")
WHOLE_SENTENCES = re.compile(r"[A-Z$].*\S\S[.!]", re.DOTALL)
LIST_MARK = re.compile(r"^\s*\d+[.)] |\(\d\)", re.MULTILINE)


def words_of(text: str) -> list[str]:
    return re.findall(r"\w+", text.lower())


class Particular(NamedTuple):
    """A figure or a name."""

    word: str
    lead_in: str


def is_statement(
    question: str, answer: str, before: str = "", stock: Container[Particular] = ()
) -> bool:
    """Tells whether it replies, in one paragraph, with a figure or a name that it was not given.

    Advice has none, a summary or a draft takes its own from the prompt or from `stock` phrases, and
    a continuation is no reply. `before` is the rest of the prompt.
    """
    question, answer = question.strip(), answer.strip()
    if not _is_brief(question, answer):
        return False
    prompt = f"{before} {question}".lower()
    given = {*words_of(prompt), *FIGURE.findall(prompt)}
    has_own = any(x.word not in given and x not in stock for x in _particulars(answer))
    return has_own and _replies(question, answer)


def is_policy(question: str, answer: str) -> bool:
    """Tells whether it says, in one paragraph, how things are: nobody asks for or gets advice."""
    question, answer = question.strip(), answer.strip()
    is_advice = ADVISING.intersection(words_of(f"{question} {answer}"))
    is_reply = question.endswith("?") and WHOLE_SENTENCES.fullmatch(answer)
    return bool(is_reply) and not is_advice and _is_brief(question, answer)


def _is_brief(question: str, answer: str) -> bool:
    fits = len(question) <= LONGEST_QUESTION and len(answer) <= LONGEST_STATEMENT
    return fits and "\n\n" not in answer


def stock_phrases(answers: Iterable[str]) -> set[Particular]:
    """Finds those that belong to an office's wording, as its own name does in a signature."""
    counts = Counter(each for answer in answers for each in _particulars(answer.strip()))
    return {each for each, count in counts.items() if count >= STOCK_USES}


def is_reworded(prompt: str, answer: str, misses: Iterable[int]) -> bool:
    """Tells whether a draft would still say the same, with other words at these places.

    A figure, a name, a denial and a word from the prompt all matter. So does any word of an answer
    to a question, or of one that is not prose.
    """
    if "?" in prompt[-LONGEST_QUESTION:] or not answer.lstrip()[:1].isalpha():
        return False
    mattering = {*_subject(prompt), *DENIALS, *(each.word for each in _particulars(answer))}
    missed = (_word_at(answer, place) for place in misses)
    return not any(word in mattering or FIGURE.search(word) for word in missed)


def _word_at(text: str, place: int) -> str:
    """Returns the word that has that character, or else the next."""
    return next((x[0].lower() for x in re.finditer(r"\w+", text) if x.end() > place), "")


def _particulars(answer: str) -> set[Particular]:
    answer = LIST_MARK.sub("", answer)
    names = ((x[1], x.end()) for x in WITHIN_A_SENTENCE.finditer(answer) if x[1][0].isupper())
    figures = ((each[0], each.start()) for each in FIGURE.finditer(answer))
    return {Particular(word.lower(), answer[:at][-LEAD_IN:]) for word, at in (*names, *figures)}


def _subject(question: str) -> set[str]:
    return {word for word in words_of(question) if len(word) > 3}


def _replies(question: str, answer: str) -> bool:
    """A continuation may follow a question too, but goes on in the middle of a sentence.

    A request has no question mark, but its answer takes up its subject.
    """
    are_whole = question.endswith((".", "!", ":", "]")) and WHOLE_SENTENCES.fullmatch(answer)
    if question.endswith("?") or ("?" in question and are_whole):
        return True
    subject = _subject(question)
    return 2 * len(subject.intersection(words_of(answer))) >= len(subject) > 0


def cells(questions: Sequence[str], answers: Sequence[bytes]) -> set[int]:
    """Finds the questions of a grid: they differ in a word or so, and that changes the answer.

    But one is no cell if any of its words always has that answer, in other questions too.
    """
    found: set[int] = set()
    for direction in 1, -1:  # its rows, and its columns
        keys = [" ".join(words_of(each)[::direction]) for each in questions]
        for line in _runs_of_alike(keys):
            if len({answers[at] for at in line}) > 1:
                found.update(line)
    words = [set(words_of(each)) for each in questions] if found else []
    uses = Counter(word for own in words for word in own)
    agreeing = Counter((word, answers[at]) for at, own in enumerate(words) for word in own)
    return {
        at for at in found if not any(1 < uses[x] == agreeing[x, answers[at]] for x in words[at])
    }


def _runs_of_alike(questions: Sequence[str]) -> Iterator[list[int]]:
    order = sorted(range(len(questions)), key=questions.__getitem__)
    run = order[:1]
    for last, at in pairwise(order):
        if not _are_alike(questions[last].split(), questions[at].split()):
            yield run
            run = []
        run.append(at)
    yield run


def _are_alike(ours: list[str], theirs: list[str]) -> bool:
    shared = _same_at_start(ours, theirs) + _same_at_start(ours[::-1], theirs[::-1])
    return 0 < max(len(ours), len(theirs)) - shared <= min(CELL_WORDS, shared)


def _same_at_start(ours: list[str], theirs: list[str]) -> int:
    return len([*takewhile(bool, map(eq, ours, theirs))])

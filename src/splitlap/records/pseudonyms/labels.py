"""Finds the closed sets of answers, such as Red, Amber and Green, that are labels and not names.

The detector reads an answer alone, and takes many a bare word for a surname. Replacing it would
teach a random name for each label. Yet a client's name can recur as an answer too, so a set stays
only if nothing speaks for a name: not its words, its question, the detector once it sees both, the
office's list, or any other text of the office. The order of the documents plays no part.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import takewhile
from statistics import fmean

from splitlap.records.document import Chat, Message, strings
from splitlap.records.exchanges import exchanges
from splitlap.records.pseudonyms import words
from splitlap.records.pseudonyms.detector import Detector
from splitlap.records.pseudonyms.finding import NO_TAG, PLAUSIBLE
from splitlap.records.pseudonyms.patterns import Kind, Span, compiled
from splitlap.records.pseudonyms.recurring import Texts
from splitlap.records.pseudonyms.words import keys_of

Chats = Callable[[], Iterable[tuple[bytes, Chat]]]  # each with its digest
Finder = Callable[[list[str]], list[list[Span]]]
Study = Callable[[Texts], None]

DOUBTED = (
    "has answers that recur like labels but may be names, and so are replaced; if they are labels, "
    "choose words that name nobody; check it"
)
KEPT = (
    "has answers that stay as labels, though such words can be names; if they are, list them in "
    "--names; check it"
)
FEWEST_USES = 4  # of the average label
FEWEST_ASKED = 2 * FEWEST_USES
MOST_READ = 8  # labels that the detector sees together
CONTEXT = 300  # characters
SENTENCE = re.compile(r"[^\s.?!](?:[^.?!\n]|\.(?=\w))*[.?!]?")  # 2.5 ends none
# Up to three words that open an answer or fill one of its fields.
VALUE = re.compile(
    r"""(?:\A|(?<!\w)(?P<field>\w+)["*]*:)(?=[^\w\n]{0,8}
    (?P<label>[^\W\d_]\w*(?>(?:[ -]\w+){0,2}))(?!":)\ ?(?:[^\w ]|\Z))""",
    re.VERBOSE,
)
NAMES = Kind.PERSON, Kind.ORGANISATION, Kind.TOWN
# An office calls a matter by its client's name.
PARTY = """client|party|appell(?:ant|ee)|applicant|claimant|defendant|plaintiff|petitioner
    |respondent|debtor|creditor|tenant|landlord|witness|judge|matter|file|case"""
ASKS_FOR_PERSON = compiled(
    rf"\b(?:who|whom|whose|name|surname|called|(?:which|identify\ the)\ (?:{PARTY})"
    r"(?!['\u2019]s|\ (?:type|category|status|stage|track)))\b"
)
JOINING = words.word_set("and or")
NOBODY = words.word_set("none nobody neither both all other unknown")  # these fit among people


@dataclass(eq=False)
class Answers:
    """Those that one question gets, or one field of its answers."""

    counts: Counter[str] = field(default_factory=Counter)
    # The words that would be replaced, each with the wordings of its question.
    taken: dict[str, Counter[str]] = field(default_factory=lambda: defaultdict(Counter))
    texts: set[int] = field(default_factory=set)  # the hash of each whole answer
    settings: Counter[int] = field(default_factory=Counter)  # of their words, in so many prompts
    chats: set[bytes] = field(default_factory=set)
    in_doubt: set[bytes] = field(default_factory=set)  # chats whose answer reads as a name

    @cached_property
    def labels(self) -> set[tuple[str, ...]]:
        return set(map(keys_of, self.counts))

    @cached_property
    def keys(self) -> set[str]:
        return {key for label in self.labels for key in label}

    @cached_property
    def compounds(self) -> set[str]:
        """Such as HighRisk, which the detector cannot read."""
        return {words.fold(label) for label in self.counts if words.is_compound(label)}

    def are_listed(self, text: str, span: Span) -> bool:
        """Whether the span is one item in an unbroken list of these answers."""
        before = keys_of(text[max(0, span.start - CONTEXT) : span.start])[::-1]
        others = self.keys.intersection(
            key
            for side in (before, keys_of(text[span.end : span.end + CONTEXT]))
            for key in takewhile(lambda x: x in self.keys or x in JOINING or len(x) == 1, side)
        )
        is_repeat = others.issuperset(keys_of(text[span.start : span.end]))
        return len(others) >= min(2, len(self.labels) - 1) and not is_repeat

    def explain(self, text: str, span: Span) -> bool:
        """Whether the span is in the question's standing words, or is a bare answer or choice."""
        own = set(keys_of(text[span.start : span.end]))
        if words.word_before(text, span.start) in words.TITLES or not own <= self.keys:
            return False
        settings = map(_setting, words.WORD.finditer(text, span.start, span.end))
        if all(2 * self.settings[each] > self.counts.total() for each in settings):
            return True
        whole = text, text.partition(": ")[2]  # a tool's name may lead it
        is_answer = not self.texts.isdisjoint(map(hash, whole))
        return any(map(own.issubset, self.labels)) and (is_answer or self.are_listed(text, span))


def find_labels(
    chats: Chats,
    texts: Texts,
    find: Finder,
    study: Study,
    detector: Detector,
    listed: Container[str],
) -> tuple[dict[bytes, set[str]], dict[bytes, str]]:
    """Returns the words that stay in each chat, and what the office is told of a chat.

    Texts go to `study` before they go to `find`.
    """
    at_risk = _at_risk(chats, find, study)
    sets = [x for x in at_risk if _are_words(x, listed) and not _read_as_names(x, detector)]
    unnamed = {key for each in sets for key in each.taken}
    if sets:
        study(lambda: (text for text in texts() if not unnamed.isdisjoint(keys_of(text))))
    for text in texts() if sets else ():
        if not unnamed.isdisjoint(keys_of(text)):
            for span in find([text])[0]:
                if span.kind in NAMES and not any(each.explain(text, span) for each in sets):
                    unnamed.difference_update(keys_of(text[span.start : span.end]))
    sets = [each for each in sets if unnamed.issuperset(each.taken)]
    kept = defaultdict[bytes, set[str]](set)
    for each in sets:
        for digest in each.chats:
            kept[digest].update(each.taken)
    told = {digest: KEPT for each in sets for digest in each.in_doubt}
    return kept, told | {digest: DOUBTED for x in at_risk if x not in sets for digest in x.in_doubt}


def is_label(text: str, span: Span, labels: set[str]) -> bool:
    return span.kind in NAMES and labels.issuperset(keys_of(text[span.start : span.end]))


def _at_risk(chats: Chats, find: Finder, study: Study) -> list[Answers]:
    """The closed sets of which a word would be replaced.

    A question is known by its prompt's commonest sentence, since the rest is the case in hand.
    """
    asked = Counter(
        key for _, texts in _exchanges(chats) for key in set(map(_wording, _sentences(*texts[:2])))
    )

    def labelled() -> Iterator[tuple[Answers, re.Match[str], bytes, list[str], str]]:
        for digest, texts in _exchanges(chats):
            standing, own = (
                [x for x in _sentences(text) if asked[_wording(x)] >= FEWEST_ASKED]
                for text in texts[:2]
            )
            chief = max(own or standing or [""], key=lambda x: ("?" in x, asked[_wording(x)]))
            for value in VALUE.finditer(texts[2]):
                ending = [f"What is the {value['field']}?"] if value["field"] else []
                question = " ".join((own or standing) + ending)[-CONTEXT:]
                yield sets[_wording(chief), value["field"]], value, digest, texts, question

    sets = defaultdict[tuple[int, str], Answers](Answers)
    for answers, value, *_ in labelled():
        answers.counts[value["label"]] += 1
    closed = {x for x in sets.values() if 1 < len(x.counts) <= x.counts.total() / FEWEST_USES}
    if closed:
        study(lambda: (x for each, _, _, texts, _ in labelled() if each in closed for x in texts))
    for answers, value, digest, texts, question in labelled() if closed else ():
        if answers in closed:
            answers.chats.add(digest)
            answers.texts.update(hash(x) for _, x in strings(Chat((Message("", texts[2]),))))
            said = (word for text in texts[:2] for word in words.WORD.finditer(text))
            answers.settings.update({_setting(x) for x in said if words.fold(x[0]) in answers.keys})
            own, texts = set(keys_of(value["label"])), list(filter(None, texts))
            for text, spans in zip(texts, find(texts), strict=True):
                for span in spans:
                    for key in answers.keys.intersection(keys_of(text[span.start : span.end])):
                        answers.taken[key][question] += 1
                        if text is not texts[-1] and not answers.are_listed(text, span):
                            own.discard(key)  # the answer copies it, and so still fits
                        elif text is texts[-1] and key in own:
                            answers.in_doubt.add(digest)
    return [each for each in sets.values() if each.taken]


def _exchanges(chats: Chats) -> Iterator[tuple[bytes, list[str]]]:
    """The system prompt, the question and the text of each answer that may hold a label."""
    for digest, chat in chats():
        for each in exchanges(chat):
            if VALUE.search(each.answer.content):
                system = next((x.content for x in reversed(each.before) if x.role == "system"), "")
                yield digest, [system, each.question, each.answer.content]


def _sentences(*prompts: str) -> Iterator[str]:
    """Those at either end, where an instruction stands."""
    for found in map(SENTENCE.findall, prompts):
        yield from found[:2] + found[2:][-3:]


def _wording(sentence: str) -> int:
    """The same for sentences that differ only in their names and numbers."""
    found = words.WORD.findall(sentence)
    return hash((*found[:1], *filter(str.islower, found[1:])))


def _setting(word: re.Match[str]) -> int:
    """The same wherever a word has the same neighbours in its sentence."""
    text, start, end = word.string, *word.span()
    before = re.split(r"[.?!\n]", text[max(0, start - CONTEXT) : start])[-1]
    after = re.split(r"[.?!\n]", text[end : end + CONTEXT])[0]
    return hash((keys_of(before)[-1:], word[0], keys_of(after)[:1]))


def _are_words(answers: Answers, listed: Container[str]) -> bool:
    """Whether all are ordinary words, one could be nobody's name, and no person is asked for."""
    questions = " ".join(question for each in answers.taken.values() for question in each)
    return (
        all(
            (words.is_common(key) or key in answers.compounds) and key not in listed
            for key in answers.taken
        )
        and not all(map(words.is_known_name, answers.keys - NOBODY - words.NEVER))
        and not ASKS_FOR_PERSON.search(questions.replace("_", " "))
    )


def _read_as_names(answers: Answers, detector: Detector) -> bool:
    """Asks the detector again, with the question before the answers, in several orders."""
    labels = sorted(answers.counts, key=lambda label: (-answers.counts[label], label))
    # After a verb, another reads as its object: "Deny or Grant".
    are_verbs = all(words.is_verb(keys_of(label)[0]) for label in labels)
    for key, questions in (x for x in answers.taken.items() if x[0] not in answers.compounds):
        question = min(questions, key=lambda each: (-questions[each], each))
        own, *rest = sorted(labels, key=lambda label: key not in keys_of(label))[:MOST_READ]
        plain = [each for each in rest if not all(map(words.is_known_name, keys_of(each)))]
        shown = sorted([own, *rest])
        turns = [] if are_verbs else [shown[at:] + shown[:at] for at in range(len(shown))]
        for texts in (
            [f"{question} {own} or {other}?" for other in plain or rest],
            [f"{question} {', '.join(turn[:-1])} or {turn[-1]}." for turn in turns],
        ):
            detector.study(texts, 1, lambda _: None)
            tags = [
                detector.tags(text).get(word.start(), NO_TAG)
                for text in texts
                for word in words.WORD.finditer(text, len(question))
                if words.fold(word[0]) == key
            ]
            if tags and fmean(max(tag.person, tag.used_as_name) for tag in tags) >= PLAUSIBLE:
                return True
    return False

"""What a row or a message says of its answer: a rating, or a mask. Both are read only here.

A field is known by the words in its name, since every front end has its own. A value counts only
if it can mean one thing: `"rating": 1` is a thumb up in one file, and one star in the next.
"""

import re
from collections.abc import Iterator
from enum import Enum, auto
from functools import lru_cache
from typing import Any, NamedTuple

from splitlap.records.document import Unusable
from splitlap.records.fields import DEEPEST, Row, is_filled, named, unpacked

UNCLEAR = "has a rating or a mask that is not understood"  # begins that reason


class Rating(Enum):
    NONE = auto()
    GOOD = auto()
    BAD = auto()
    UNCLEAR = auto()


class Kind(Enum):
    """How a field's value is to be read."""

    APPROVAL = auto()  # true or 1 is good
    OBJECTION = auto()  # true or 1 keeps it out of training
    COMPLAINT = auto()  # true or 1 is bad
    SCALE = auto()  # a number, of which only a negative one is known to be bad
    CORRECTION = auto()  # somebody found it necessary to write the answer anew
    LABEL = auto()  # TRL's approval, or the name or number of a class
    MASK = auto()  # of tokens or turns, or a flag that trainers read in opposite ways
    SWITCH = auto()  # false or 0 keeps it out of training, and all else says nothing
    TAGS = auto()  # or, as numbers, the labels of tokens or steps
    STATE = auto()  # most often about something else
    OTHER = auto()


def _words(*stems: str) -> re.Pattern[str]:
    """Names come in lower case, so the words of `userRating` have run together."""
    before = "is|was|has|user|human|answer|response|overall|final|avg|star|total|my|quality|review"
    after = "s|value|type|text|count|score|rating|answer|response|reply"
    return re.compile(rf"(?<![a-z])(?:{before})?(?:{'|'.join(stems)})(?:{after})?(?![a-z])")


BOOKKEEPING = "id|by|at|on|date|time|url|model|tokens"  # as in `approved_by`
LEARNING = r"(?:train|learn|fine\W?_?tun)"
NEGATED = r"(?:do[\W_]?)?(?:not|no|don'?t|never|skip|exclude|ignore)(?:use|for|from|[\W_])*"
NAMES = {  # the first that matches
    re.compile(rf"(?<![a-z]){NEGATED}{LEARNING}"): Kind.OBJECTION,
    re.compile(r"(?:retrieval|similarity|rerank|credit)[\W_]?score|grade[\W_]?level"): Kind.OTHER,
    re.compile(rf"(?<!train)[\W_](?:{BOOKKEEPING})\Z|\Adate[\W_]"): Kind.OTHER,
    # A pair's own scores do not change which is chosen, and verl's `reward_model` names a checker.
    _words("chosen", "rejected_.+", ".+_rejected", "attention_mask"): Kind.OTHER,
    re.compile(r"\A(?:is_?)?(?:error|skip|ignore|exclude|deleted)\Z"): Kind.OBJECTION,
    _words("flagged", "unfinished"): Kind.OBJECTION,
    re.compile(r"\A(?:is_?)?(?:bad|wrong)\Z"): Kind.COMPLAINT,
    _words(r"thumbs?\W?_?down", "disliked?", r"down\W?_?voted?", "incorrect"): Kind.COMPLAINT,
    _words(r"(?:un|not\W?_?)(?:helpful|correct)", r"hallucinat\w+"): Kind.COMPLAINT,
    _words("correction", "corrected", r"(?:edited|revised|better)\W?_?(?:answer|response)"): (
        Kind.CORRECTION
    ),
    _words("rating", "rated", "score", "stars", "grade", "reward", "quality", "rank"): Kind.SCALE,
    _words("feedback", "correctness", "helpfulness", "accuracy", "reaction"): Kind.SCALE,
    _words(r"thumbs?(?:\W?_?up)?", "liked?", r"(?:up\W?_?)?voted?", "kto_tag"): Kind.APPROVAL,
    _words("helpful", "correct", "approved", "accepted", "desirable", "is_?good"): Kind.APPROVAL,
    re.compile(r"\Alabel\Z"): Kind.LABEL,
    re.compile(r"mask|loss_scale|train_on_|to_train"): Kind.MASK,
    re.compile(rf"(?<![a-z])(?!\Atraining\Z){LEARNING}"): Kind.SWITCH,
    re.compile(r"\Alabels\Z"): Kind.TAGS,
    _words("status", "verdict", "review", "evaluation", "judge?ment", "rejected"): Kind.STATE,
}
SIGN_OFF = _words("approved", "accepted")  # false may only mean that nobody has looked yet
BUTTON = _words(r"thumbs?(?:\W?_?up)?", "liked?", r"(?:up\W?_?)?voted?")  # likewise
VOUCHING = _words("correct", "correctness")  # true says that this very answer is to be given
# These hold a whole answer, and no remark on one.
NEW_ANSWER = re.compile(
    r"(?:user[\W_]?)?(?:correction|corrected)|should[\W_]?be|"
    r"(?:correct|corrected|right|ideal|edited|revised|better)[\W_]?(?:answer|response|reply|text)"
)
NO_ANSWER = re.compile(
    r"\W*(?:ok(?:ay)?|fine|good|correct|same|unchanged|no changes?|none needed)?\W*"
)
EXPLICIT = "label", "kto_tag"  # one that is true settles what the row's other fields leave unclear
ROW_WEIGHTS = "weight", "train", "loss_weight", "sample_weight"
# A table's `loss` or `training` may be about something else.
WEIGHTS = (*ROW_WEIGHTS, "training", "trainable", "loss", "loss_mask", "step_loss_mask")

THUMB_UP = re.compile(r"thumbs?[ _-]?up|up[ _-]?voted?|liked?|👍.?")
THUMB_DOWN = re.compile(r"thumbs?[ _-]?down|down[ _-]?voted?|disliked?|👎.?")
PRAISE = {"good", "up", "positive", "correct", "helpful", "approved", "accepted", "desirable"}
BLAME = {"bad", "down", "negative", "incorrect", "wrong", "unhelpful", "rejected", "undesirable"}
FLAGS = {"true": True, "yes": True, "y": True, "false": False, "no": False, "n": False}
FLAGS |= dict.fromkeys("✓✔☑✅", True) | dict.fromkeys("✗✘❌", False)
# As Excel writes them in other languages.
FLAGS |= dict.fromkeys(["wahr", "vrai", "verdadero", "verdadeiro", "vero", "waar", "prawda"], True)
FLAGS |= dict.fromkeys(["falsch", "faux", "falso", "onwaar", "fałsz"], False)
NOTHING = {"none", "null", "nan", "n/a", "-", "--", "\u2013", "\u2014"}
NUMBER = re.compile(r"[-+]?\d*[.,]?\d+")


class Mark(NamedTuple):
    field: str
    rating: Rating
    is_feedback: bool = False  # surely somebody's judgement of how good the answer is

    @property
    def is_clear(self) -> bool:
        return self.rating is not Rating.UNCLEAR


def rating_of(fields: Row, answer: str = "") -> Rating:
    """Raises `Unusable` in place of `UNCLEAR`. A field that repeats the `answer` is no rating."""
    found = list(marks(fields, answer))
    ratings = {mark.rating for mark in found}
    if Rating.BAD in ratings:
        return Rating.BAD
    is_settled = any(x.field in EXPLICIT and x.rating is Rating.GOOD for x in found)
    for field, rating, _ in found:
        if rating is Rating.UNCLEAR and (not is_settled or kind_of(field) is Kind.MASK):
            raise unclear(field)
    return Rating.GOOD if Rating.GOOD in ratings else Rating.NONE


def feedback_of(fields: Row, answer: str = "") -> bool | None:
    """Whether the answer was judged good or bad. None if it was not, or is to be left out."""
    found, flag = list(marks(fields, answer)), FLAGS.get(_word(answer).removesuffix("."))
    if flag is not None and FLAGS.get(_word(fields.get("label"))) is flag:
        # Such a flag may be the answer again, as a class, so it takes another field against it.
        repeats = {name for name, x in named(fields).items() if FLAGS.get(_word(x)) is flag}
        found = [x for x in found if x.field not in repeats and x.rating is Rating.BAD]
    if against := [each for each in found if each.rating is Rating.BAD]:
        return False if all(each.is_feedback for each in against) else None
    return True if any(x.is_feedback and x.rating is Rating.GOOD for x in found) else None


def correction_in(fields: Row, answer: str) -> Any:
    """That answer as somebody wrote it anew, or None."""
    return next((x for name, x in fields.items() if _is_new_answer(name, x, answer)), None)


def _is_new_answer(name: str, value: Any, answer: str) -> bool:
    """A flag is one only in place of another, as "Yes" is for "No"."""
    word = _word(value)
    if not (NEW_ANSWER.fullmatch(name) and is_filled(value)) or word in (_word(answer), *NOTHING):
        return False
    if word in FLAGS or word in ("0", "1"):
        return _number(_word(answer).removesuffix(".")) not in (None, _number(word))
    return not NO_ANSWER.fullmatch(word)


def unclear(field: str) -> Unusable:
    return Unusable(f"{UNCLEAR}, `{field[:60]}`; write true or false there, or rename the field")


def marks(fields: Row, answer: str = "", depth: int = 0) -> Iterator[Mark]:
    """Each field that rates the answer, or holds an object that does."""
    for name, value in named(fields).items():
        kind, word = kind_of(name), _word(value)
        may_be_a_flag = word == "false" or (word in FLAGS and kind is not Kind.LABEL)
        if _is_new_answer(name, value, answer):
            yield Mark(name, Rating.BAD, is_feedback=True)
        elif is_filled(value) and (word != _word(answer) or may_be_a_flag):
            yield from _marks_in(name, kind, value, answer, depth)


@lru_cache(maxsize=1024)
def kind_of(name: str) -> Kind:
    return next((kind for words, kind in NAMES.items() if words.search(name)), Kind.OTHER)


def weights_in(fields: Row, names: tuple[str, ...]) -> set[float | None]:
    """What these fields give, where 0 is not to be learnt. None is for one that is no number."""
    return {_number(_word(fields[name])) for name in names if is_filled(fields.get(name))}


def _marks_in(name: str, kind: Kind, value: Any, answer: str, depth: int) -> list[Mark]:
    value = unpacked(value)
    if not isinstance(value, dict | list):
        rating = _rating(kind, _word(value))
        mark = Mark(name, rating, _is_feedback(name, kind, _word(value), rating))
        return [] if rating is Rating.NONE else [mark]
    items = list(value.values() if isinstance(value, dict) else value)
    if not any(map(is_filled, items)):
        return []
    if kind is Kind.TAGS and all(isinstance(each, str) for each in items):
        return []
    if kind in (Kind.MASK, Kind.TAGS):
        return [Mark(name, Rating.UNCLEAR)]
    if kind in (Kind.OBJECTION, Kind.COMPLAINT, Kind.CORRECTION):
        return [Mark(name, Rating.BAD, kind is not Kind.OBJECTION)]
    is_about_it, found = kind in (Kind.APPROVAL, Kind.SCALE), list[Mark]()
    if isinstance(value, dict) and depth < DEEPEST:
        found = [x._replace(field=f"{name}.{x.field}") for x in marks(value, answer, depth + 1)]
        found += _marks_in(name, kind, named(value).get("value"), answer, depth + 1)
    elif is_about_it and depth < DEEPEST:
        found = [x for each in items for x in _marks_in(name, kind, each, answer, depth + 1)]
    return found or ([Mark(name, Rating.UNCLEAR)] if is_about_it else [])


def _rating(kind: Kind, word: str) -> Rating:
    if not word or word in NOTHING:
        return Rating.NONE
    if THUMB_DOWN.fullmatch(word):
        return Rating.BAD
    if THUMB_UP.fullmatch(word) and kind is not Kind.OTHER:
        return Rating.GOOD
    number = _number(word)
    match kind:
        case Kind.OTHER:
            return Rating.NONE
        case Kind.STATE | Kind.TAGS:
            return Rating.BAD if word in BLAME else Rating.NONE
        case Kind.SWITCH:
            return Rating.BAD if number == 0 else Rating.NONE
        case Kind.MASK:
            return Rating.UNCLEAR
        case Kind.CORRECTION if number is None and NO_ANSWER.fullmatch(word):
            return Rating.UNCLEAR
        case Kind.OBJECTION | Kind.COMPLAINT | Kind.CORRECTION:
            return Rating.NONE if number == 0 else Rating.BAD
    if word in PRAISE or FLAGS.get(word) is True or (kind is Kind.APPROVAL and number == 1):
        return Rating.GOOD
    if word in BLAME or FLAGS.get(word) is False or (number is not None and number < 0):
        return Rating.BAD
    if number == 0 and kind is Kind.APPROVAL:
        return Rating.BAD
    return Rating.NONE if kind is Kind.LABEL and number != 0 else Rating.UNCLEAR


def _is_feedback(name: str, kind: Kind, word: str, rating: Rating) -> bool:
    """To leave an answer out takes only a doubt. To move the model away from it takes more."""
    number = _number(word)
    if SIGN_OFF.search(name) or (VOUCHING.search(name) and rating is Rating.GOOD):
        return False
    if BUTTON.search(name) and kind is Kind.APPROVAL and number == 0:
        return False
    match kind:
        case Kind.COMPLAINT:
            return True
        case Kind.CORRECTION:  # where a tick may as well mean that none is needed
            return word not in FLAGS or name == "corrected"
        case Kind.LABEL if word in ("positive", "negative"):  # the tone of a question, perhaps
            return False
        case Kind.APPROVAL | Kind.SCALE | Kind.LABEL:  # another score may be a model's own
            return number in (None, -1, 0, 1)
    return False


def _word(value: Any) -> str:
    return "" if value is None else str(value).strip().lower().removesuffix("\ufe0f")


def _number(word: str) -> float | None:
    if NUMBER.fullmatch(word):
        return float(word.replace(",", "."))
    return FLAGS.get(word)

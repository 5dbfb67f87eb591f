"""What a row or a message says of its answer: a rating, or a mask. Both are read only here.

No guess signs a gradient. Feedback is a whole, known name with a value of its own shape. Whatever
else might be a rating holds its row back: `negative_feedback` is no `feedback`, and `"rating": 1`
is a thumb up in one file, and one star in the next.
"""

import re
from collections.abc import Iterator, Sequence
from enum import Enum, auto
from functools import lru_cache
from typing import Any, NamedTuple

from splitlap.records.document import Unusable, tidy
from splitlap.records.fields import DEEPEST, Row, first_of, is_filled, named, unpacked
from splitlap.records.remarks import is_remark

UNCLEAR = "has a rating or a mask that is not understood"  # begins that reason


class Rating(Enum):
    NONE = auto()  # the field is not read
    PLAIN = auto()  # it is understood, and has nothing against the answer
    GOOD = auto()
    BAD = auto()
    DOUBTED = auto()  # enough to leave the answer out, but not to move the model away from it
    OFF = auto()  # it is not to be used, even as feedback
    UNCLEAR = auto()


class Kind(Enum):
    """How a field's value is to be read."""

    SCALE = auto()  # a verdict or a flag. Of numbers, only a negative one is known to be bad
    LABEL = auto()  # likewise, or the name or number of a class
    APPROVAL = auto()
    BUTTON = auto()  # whose false may only mean that nobody has pressed it
    VOUCHING = auto()  # whose true says that this very answer is to be given
    SIGN_OFF = auto()  # both of those
    COMPLAINT = auto()
    OBJECTION = auto()
    SWITCH = auto()
    CORRECTION = auto()  # holds a whole answer, and no remark on one
    MASK = auto()  # of tokens or turns, or a flag that trainers read in opposite ways
    TAGS = auto()  # or, as numbers, the labels of tokens or steps
    SUSPECT = auto()  # may be a rating, whatever it holds
    SUSPECT_SWITCH = auto()  # may be one, if it holds a yes or a no
    SUSPECT_FLAG = auto()  # likewise, but beside a note it is a fact of the matter
    ASSENT = auto()  # such a flag, of which only a no may be against the answer
    DISSENT = auto()  # or only a yes
    STATE = auto()  # most often about something else
    OTHER = auto()


FLAG_KINDS = {  # what true and false mean
    Kind.SCALE: (Rating.GOOD, Rating.BAD),
    Kind.LABEL: (Rating.GOOD, Rating.BAD),
    Kind.APPROVAL: (Rating.GOOD, Rating.BAD),
    Kind.BUTTON: (Rating.GOOD, Rating.DOUBTED),
    Kind.VOUCHING: (Rating.PLAIN, Rating.BAD),
    Kind.SIGN_OFF: (Rating.PLAIN, Rating.DOUBTED),
    Kind.COMPLAINT: (Rating.BAD, Rating.PLAIN),
    Kind.OBJECTION: (Rating.OFF, Rating.PLAIN),
    Kind.SWITCH: (Rating.PLAIN, Rating.OFF),
}
FACTS_OF_A_NOTE = {Kind.SUSPECT_FLAG: (0, 1), Kind.ASSENT: (0,), Kind.DISSENT: (1,)}
HELD_BY = FACTS_OF_A_NOTE | {Kind.SUSPECT_SWITCH: (0, 1)}  # the flags that hold a row back
AGAINST = {Rating.BAD, Rating.DOUBTED, Rating.OFF}
WHOSE, ANSWER = "(?:user|human|overall|final|my)?", "(?:answer|response|reply)"
IS = f"{WHOSE}{ANSWER}?(?:is|was)?"
LEARNING = "(?:train|learn|fine.?tune?)(?:ing)?(?:on)?"
JUDGE = "partner|lawyer|attorney|solicitor|reviewer|supervisor|expert|human|qa|qc|sme"
ABOUT = rf"(?:{JUDGE}|{ANSWER}|is|was|by|[\W_])*"
FOR = (
    "(?:agree|concur|confirm|endorse|validate|verifie|clear|check)(?:e?d|s)?|checks.?out|valid"
    "|vetted|sign(?:ed)?.?off|keep|used|sound|safe|happy|pleased|reliable|trust(?:ed|worthy)|true"
    "|truthful|ok(?:ay)?|relevant|grounded|solved|fits|makes.?sense|qa|qc"
)
CONTRA = (
    "(?:object|dispute|challenge|complain|discard)(?:e?d|s)?|false|harmful|nonsense|misleading"
    "|needs.?(?:re)?work"
)
# Whole names, without what parts their words.
KNOWN = {
    f"{WHOSE}(?:{ANSWER}|star|quality|feedback)?(?:rating|score|feedback|quality)": Kind.SCALE,
    f"{WHOSE}(?:stars|grade|reward|reaction|correctness|helpfulness|accuracy)": Kind.SCALE,
    "label": Kind.LABEL,
    f"{IS}(?:helpful|desirable|good)|ktotag": Kind.APPROVAL,
    f"{IS}(?:thumbs?(?:up)?|liked?|(?:up)?voted?)": Kind.BUTTON,
    f"{IS}correct": Kind.VOUCHING,
    f"{IS}(?:approved|accepted|acceptable|ok|usable|useful|accurate|satisfied)": Kind.SIGN_OFF,
    f"{IS}(?:bad|wrong|thumbs?down|disliked?|downvoted?|hallucinat(?:ed|ion))": Kind.COMPLAINT,
    f"{IS}(?:incorrect|unhelpful|nothelpful|notcorrect)": Kind.COMPLAINT,
    f"{IS}(?:skip|ignore|exclude|deleted|flagged|unfinished|failed)": Kind.OBJECTION,
    f"{IS}(?:has)?errors?(?:count)?": Kind.OBJECTION,
    f"(?:do)?(?:not?|don'?t|never|skip|exclude|ignore)(?:use|for|from)*{LEARNING}": Kind.OBJECTION,
    f"(?:(?:use|include|ok)(?:for|in|to)|for)?(?!^training$){LEARNING}|trainable": Kind.SWITCH,
    f"{WHOSE}correct(?:ion|ed)|shouldbe": Kind.CORRECTION,
    f"(?:correct|corrected|right|ideal|edited|revised|better)(?:{ANSWER}|text)": Kind.CORRECTION,
    "labels": Kind.TAGS,
}
# Parts of other names. They come in lower case, so the words of `userRating` have run together.
SUSPECTED = {
    r"(?:retrieval|similarity|rerank|credit).?score|grade.?level|\Atraining\Z": Kind.OTHER,
    r"(?<!train)(?:[\W_]|ed)(?:by|at|on)\Z|(?:(?<!val)id|date|time|url|model|tokens)\Z": Kind.OTHER,
    # A pair's own scores do not change which is chosen.
    r"\Adate[\W_]|chosen|\Arejected_.|(?:score|rating|reward).rejected|attention_mask": Kind.OTHER,
    r"mask|loss_scale|train_on_|to_train": Kind.MASK,
    rf"(?<![a-z])(?:{WHOSE}|{ANSWER}|star|avg|total|has|needs|low|negative)rating": Kind.SUSPECT,
    r"score|feedback|thumb|helpful|hallucinat|liked|dislike|(?:up|down).?vote": Kind.SUSPECT,
    r"correct(?!ional)|(?<!\be)(?<!ine)quality|accura|flagged|desirable": Kind.SUSPECT,
    r"(?<![a-z])(?:is|was|has|not|un)?(?:rated|like|voted?|stars|grade|reward|rank|reaction|kto)s?"
    r"(?![a-z])": Kind.SUSPECT,
    rf"(?:(?<![a-z])|for){LEARNING}(?![a-z])": Kind.SUSPECT_SWITCH,
    # A verdict with no subject but the answer or its judge. In `fee_agreed` it is a fact.
    rf"\A{ABOUT}(?:{FOR}){ABOUT}\Z": Kind.ASSENT,
    rf"\A{ABOUT}(?:(?:not?|un|i[nr]|dis)[\W_]?(?:{FOR})|{CONTRA}){ABOUT}\Z": Kind.DISSENT,
    r"wrong(?!ful)|bad(?![go])|good(?!s|will)|error|mistake|poor|usable|useless|outdated|approved"
    r"|accepted|(?<![a-z])(?:is|has)?(?:pass(?:ed)?|invalid|fix)\Z": Kind.SUSPECT_FLAG,
    r"status|verdict|review|evaluation|judge?ment|rejected": Kind.STATE,
}
# An object of another name, such as `toxicity`, may turn round what its `label` means.
HOLDERS = re.compile(r"meta(?:data)?|extra(?:_info)?|info|data|annotations?|user|human|\(outer\)")
COUNTERS = r"(?:id|idx|index|no|number|count|page|turn|version|temperature)\Z"
EXPLICIT = "label", "kto_tag"  # one that is true settles a score or a remark beside it
ROW_WEIGHTS = "weight", "train", "loss_weight", "sample_weight"
# A table's `loss` or `training` may be about something else.
WEIGHTS = (*ROW_WEIGHTS, "training", "trainable", "loss", "loss_mask", "step_loss_mask")

PRAISE = re.compile(r"thumbs?[ _-]?up|up[ _-]?voted?|liked?|👍.?|good|correct|helpful|desirable")
BLAME = re.compile(
    r"thumbs?[ _-]?down|down[ _-]?voted?|disliked?|👎.?|bad|incorrect|wrong|unhelpful|undesirable"
)
# These may be a class, or how a matter has ended.
LEANINGS = dict.fromkeys(["up", "positive", "approved", "accepted"], True)
LEANINGS |= dict.fromkeys(["down", "negative", "rejected"], False)
CROSSES = {*"✗✘❌"}  # a no, or else a box that is ticked
FLAGS = {"true": True, "yes": True, "y": True, "false": False, "no": False, "n": False}
FLAGS |= dict.fromkeys("✓✔☑✅", True) | dict.fromkeys(CROSSES, False)
# As Excel writes them in other languages.
FLAGS |= dict.fromkeys(["wahr", "vrai", "verdadero", "verdadeiro", "vero", "waar", "prawda"], True)
FLAGS |= dict.fromkeys(["falsch", "faux", "falso", "onwaar", "fałsz"], False)
TICKS = {"0", "1", "-1", "0.0", "1.0", "-1.0", "x"}  # flags, or else counts and classes
OPENING = re.compile(r"(\w+)(?:\Z|\s*[-,.;:!(\u2013\u2014](?!\s*\d|\w))")  # not of "No. 4"
NOTHING = {"null", "nan", "n/a", "-", "--", "\u2013", "\u2014"}
NUMBER = re.compile(r"[-+]?\d*[.,]?\d+")


class Mark(NamedTuple):
    field: str
    rating: Rating


def is_against(fields: Row, answer: str = "") -> bool:
    """Whether the answer is not to be learnt as a right one. Raises `Unusable` if that is open."""
    found = list(marks(fields, answer))
    if any(mark.rating in AGAINST for mark in found):
        return True
    is_settled = any(x.field in EXPLICIT and x.rating is Rating.GOOD for x in found)
    for field, rating in found:
        if rating is Rating.UNCLEAR and not (is_settled and kind_of(field) is Kind.SCALE):
            raise unclear(field)
    return False


def feedback_of(fields: Row, answer: str = "") -> bool | None:
    """Whether the answer was judged good or bad. None if it was not, or is to be left out."""
    ratings = {mark.rating for mark in marks(fields, answer)}
    if ratings & AGAINST:
        return False if Rating.BAD in ratings and Rating.OFF not in ratings else None
    return True if Rating.GOOD in ratings else None


def correction_in(fields: Row, answer: str) -> Any:
    """That answer as somebody wrote it anew, or None."""
    own = (x for name, x in fields.items() if kind_of(name) is Kind.CORRECTION and is_filled(x))
    return next((x for x in own if _correction(x, answer) is Rating.BAD), None)


def unclear(field: str) -> Unusable:
    cure = "write true or false under `label`, or under `approved` for a plain answer, or delete it"
    if kind_of(field) is Kind.CORRECTION:
        cure = "it reads as a remark, so empty it, or give both answers as `chosen` and `rejected`"
    return Unusable(f"{UNCLEAR}, `{field[:60]}`; {cure}")


def marks(fields: Row, answer: str = "", depth: int = 0) -> Iterator[Mark]:
    """Each field that rates the answer, or holds an object that does."""
    own = named(fields)
    found = [x for name, value in own.items() for x in _marks_in(name, value, answer, depth)]
    vouching = (x for name, x in own.items() if kind_of(name) is Kind.VOUCHING)
    is_praised = any(x.rating is Rating.GOOD for x in found) or any(
        _number(_word(each)) == 1 for each in vouching
    )
    for field, rating in found:
        if is_praised and rating is Rating.BAD and kind_of(field) is Kind.CORRECTION:
            yield Mark(field, Rating.UNCLEAR)  # a grader's key, or the same in other words
        elif rating is not Rating.NONE:
            yield Mark(field, rating)


def is_verdict(value: Any) -> bool:
    """A yes or a no, perhaps with its reason. Under a name that is not known, either may be bad."""
    word = _word(value)
    word = found[1] if (found := OPENING.match(word)) else word
    return word in FLAGS or bool(re.fullmatch(r"nope|yep|(?:dis)?agree[ds]?", word))


def tick_columns(rows: Sequence[Row]) -> set[str]:
    """Those that divide the rows by 0 and 1, or by a tick and none."""
    names = {name for row in rows for name in row if not re.search(COUNTERS, name)}
    values = {name: {_word(row.get(name)) for row in rows} for name in names}
    return {
        name
        for name, own in values.items()
        if 1 < len(own) < len(rows) and own <= {*TICKS, *NOTHING, "", "?"}
    }


def is_ruled_on(fields: Row) -> bool:
    """Whether the row says in so many words that its answer is a good one."""
    own = {name: fields.get(name) for name in (*EXPLICIT, "approved")}
    return any(mark.rating in (Rating.GOOD, Rating.PLAIN) for mark in marks(own))


def may_rate_a_note(name: str, value: Any) -> bool:
    """A case list has such columns as Bad Debt, and such values as "Bad"."""
    is_word = isinstance(value, str) and _word(value) in ("bad", "wrong", "incorrect")
    return kind_of(name) not in FACTS_OF_A_NOTE and not (is_word and kind_of(name) is Kind.OTHER)


@lru_cache(maxsize=1024)
def kind_of(name: str) -> Kind:
    joined = re.sub(r"(?<=\w)[ _.-]+(?=\w)|[?:]\Z", "", name)
    known = (kind for whole, kind in KNOWN.items() if re.fullmatch(whole, joined))
    suspected = (kind for part, kind in SUSPECTED.items() if re.search(part, name))
    return next(known, None) or next(suspected, Kind.OTHER)


def weights_in(fields: Row, names: tuple[str, ...]) -> set[float | None]:
    """What these fields give, where 0 is not to be learnt. None is for one that is no number."""
    return {_number(_word(fields[name])) for name in names if is_filled(fields.get(name))}


def _marks_in(name: str, value: Any, answer: str, depth: int) -> list[Mark]:
    kind, inner = kind_of(name), unpacked(value)
    items = [*inner.values()] if isinstance(inner, dict) else inner
    if not any(map(is_filled, items if isinstance(items, list) else [items])):
        return []
    if kind is Kind.CORRECTION and not (name == "corrected" and _word(value) in FLAGS):
        return [Mark(name, _correction(value, answer))]
    if not isinstance(items, list):
        kind = Kind.COMPLAINT if kind is Kind.CORRECTION else kind
        return [Mark(name, _beside(answer, kind, _word(value)))]
    if kind is Kind.OBJECTION:
        return [Mark(name, Rating.OFF)]
    if kind in (Kind.MASK, Kind.TAGS, Kind.COMPLAINT, Kind.SUSPECT):
        is_tags = kind is Kind.TAGS and all(isinstance(each, str) for each in items)
        return [] if is_tags else [Mark(name, Rating.UNCLEAR)]
    is_about_it, found = kind in FLAG_KINDS and kind is not Kind.LABEL, list[Mark]()
    if isinstance(inner, dict) and depth < DEEPEST:
        found = [Mark(f"{name}.{x}", rating) for x, rating in marks(inner, answer, depth + 1)]
        found += _marks_in(name, named(inner).get("value"), answer, depth + 1)
        title = _word(first_of(named(inner), ["key", "name"]) or name)  # of one score among several
        if not all(HOLDERS.fullmatch(x) or kind_of(x) is Kind.SCALE for x in (name, title)):
            signed = Rating.GOOD, Rating.BAD
            found = [x._replace(rating=Rating.UNCLEAR) if x.rating in signed else x for x in found]
    elif is_about_it and depth < DEEPEST:
        found = [x for each in items for x in _marks_in(name, each, answer, depth + 1)]
    return found or ([Mark(name, Rating.UNCLEAR)] if is_about_it else [])


def _correction(value: Any, answer: str) -> Rating:
    """A flag is a new answer only in place of another, as "Yes" is for "No"."""
    if tidy(str(value)).strip() == answer.strip() or (word := _word(value)) in NOTHING:
        return Rating.PLAIN
    if word in FLAGS or word in ("0", "1"):
        given = _number(_word(answer).removesuffix("."))
        if given is None:
            return Rating.UNCLEAR
        return Rating.PLAIN if given == _number(word) else Rating.BAD
    is_rating = PRAISE.fullmatch(word) or BLAME.fullmatch(word) or re.fullmatch(r"x|n\.?a\.?", word)
    return Rating.UNCLEAR if is_rating or is_remark(word, _word(answer)) else Rating.BAD


def _beside(answer: str, kind: Kind, word: str) -> Rating:
    """A value may be the answer again, as its class."""
    said, rating = _word(answer).removesuffix("."), _rating(kind, word)
    if word == said and word != "false" and (word not in FLAGS or kind is Kind.LABEL):
        return Rating.NONE
    opening = re.split(r"[,.;:!]", said)[0] if word in ("yes", "no") else said
    may_be_class = kind is Kind.LABEL or (kind is Kind.VOUCHING and word == said)
    if may_be_class and word in FLAGS and FLAGS.get(opening) is FLAGS[word]:
        return Rating.PLAIN if FLAGS[word] else Rating.DOUBTED
    return rating


def _rating(kind: Kind, word: str) -> Rating:
    number, leaning = _number(word), LEANINGS.get(word)
    if word in NOTHING or word == "none":
        return Rating.PLAIN if kind in FLAG_KINDS else Rating.NONE
    if kind not in FLAG_KINDS:
        is_held = kind in HELD_BY and (number in HELD_BY[kind] or word in ("x", "-1", *CROSSES))
        if kind in (Kind.MASK, Kind.SUSPECT) or is_held:
            return Rating.UNCLEAR
        if kind in HELD_BY and number in (0, 1):
            return Rating.PLAIN
        is_blamed = BLAME.fullmatch(word) or (leaning is False and kind is not Kind.OTHER)
        return Rating.DOUBTED if is_blamed else Rating.NONE
    yes, no = FLAG_KINDS[kind]
    if yes in AGAINST:
        if number == 0 and word not in CROSSES:
            return no
        return yes if number == 1 or yes is Rating.OFF else Rating.UNCLEAR
    if BLAME.fullmatch(word) or number == -1:
        return Rating.BAD if no is Rating.BAD or kind is Kind.BUTTON else no
    if PRAISE.fullmatch(word):
        return yes
    if leaning is not None and kind in (Kind.SCALE, Kind.BUTTON):
        return Rating.GOOD if leaning else Rating.BAD
    if leaning is not None or (number is not None and number < 0):
        return Rating.PLAIN if leaning else Rating.DOUBTED
    if word in FLAGS or (number in (0, 1) and kind not in (Kind.SCALE, Kind.LABEL)):
        return yes if number else no
    return Rating.NONE if kind in (Kind.LABEL, Kind.SWITCH) and number != 0 else Rating.UNCLEAR


def _word(value: Any) -> str:
    return "" if value is None else str(value).strip().lower().removesuffix("\ufe0f")


def _number(word: str) -> float | None:
    if NUMBER.fullmatch(word):
        return float(word.replace(",", "."))
    return FLAGS.get(word)

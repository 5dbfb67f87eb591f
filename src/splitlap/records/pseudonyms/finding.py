"""Decides which parts of one document are identifiers.

No one source is enough, so they are laid over each other: patterns, the detector, titles, a
dictionary of names, and the office's list. A word that is a name anywhere in a document is a name
throughout it. Doubt counts against a rare word, which costs little to replace, and in favour of an
ordinary one.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise, repeat, zip_longest

from splitlap.records.pseudonyms import words
from splitlap.records.pseudonyms.authorities import names_case, names_person
from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.detector import Tag
from splitlap.records.pseudonyms.patterns import Kind, Span
from splitlap.records.pseudonyms.shapes import (
    CITED,
    FREE,
    INNOCENT,
    INSTITUTION,
    TAKEN,
    Claims,
    claims_in,
)
from splitlap.records.pseudonyms.words import SPELLING_GAP, fold, is_common, is_known_name

SURE, LIKELY, PLAUSIBLE, POSSIBLE, FAINT = 90, 50, 35, 10, 2  # percent
MOST_PIECES = 4  # of a word that is too wide for its cell
NO_TAG = Tag(0, 0, 0, 0, 0, False)
JOINED = re.compile(r"[-'\u2019]|[ \n]| {2}")
# A word in camel case with no capital, or else a key, or all of a string.
CODE = re.compile(r'\b[a-z]++[A-Z][A-Za-z]*+\b|(?<=")\w++(?=" ?:)|\A[a-z]\w*+\Z')
AFTER_SHORT_FORM = re.compile(r"\.?[ \n]?")
IN_FIRM = re.compile(r"[-'\u2019]|,? |\. | ?& ?")
# These are names far less often than they are words, so they need the detector's word for it.
MOSTLY_WORDS = (
    words.MONTHS
    | words.SHORTHAND_OR_NAME
    | words.word_set("will can do so he me us sun sunday sat law case day weeks")
)
NATIONALITIES = ("ish", "an", "ans", "ese", "ic", "ch", "i", "im", "ims")
FORMS_AND_WORDS = ("limited", "incorporated", "corporation", "co")
FORMS_OF_ADDRESS = frozenset({"mr", "mrs", "ms", "mx"})
BETWEEN_CASES = frozenset({"v", "vs", "and", "or", "nor"})
NOT_IN_NAMES = words.ROLES | words.LEGAL | {"name"}
NOT_IN_PEOPLE = words.NEVER | words.TRADES | words.PUBLIC_BODIES | words.PUBLIC_NAMES | words.LEGAL


@dataclass
class Known:
    """Folded words and whole names that are identifiers wherever they occur."""

    words: dict[str, Kind] = field(default_factory=dict)
    phrases: dict[tuple[str, ...], Kind] = field(default_factory=dict)
    listed: set[str] = field(default_factory=set)  # those words that surely name a listed party
    seldom: set[str] = field(default_factory=set)  # listed, though words that are seldom names
    surnames: set[str] = field(default_factory=set)  # of the listed people
    codes: set[str] = field(default_factory=set)  # listed words with a digit, such as 3M

    def codes_in(self, text: str) -> list[Span]:
        found = words.CODE.finditer(text) if self.codes else ()
        return [Span(*x.span(), Kind.ORGANISATION) for x in found if fold(x[0]) in self.codes]


@dataclass(slots=True)
class Word:
    start: int
    text: str
    key: str
    gap: str  # between the word before and this one
    tag: Tag
    state: int
    before: "Word | None"
    kind: Kind | None = None
    names_case: bool = False  # as the short name of one that the document cites
    is_code: bool = False  # a program's own, such as a tool's name. It is not guessed at
    may_be_piece: bool = False  # of one word with the one before, which filled its cell's line

    @property
    def end(self) -> int:
        return self.start + len(self.text)

    @property
    def entity(self) -> int:
        return self.tag.person + self.tag.organisation + self.tag.place + self.tag.other

    @property
    def capital(self) -> bool:
        return self.text[0].isupper()

    @property
    def stands_out(self) -> bool:
        """It has a capital that no start of a sentence explains."""
        opens = self.before is None or any(mark in self.gap for mark in '.?!:\n"“')
        return self.text.istitle() and not opens

    @property
    def may_be_name(self) -> bool:
        ending = self.gap in ("'", "\u2019") and self.key in ("s", "t", "d", "m", "ve")
        ordinal = len(self.key) < 3 and self.gap[-1:].isdigit()
        after_name = self.gap == " " and bool(self.before and self.before.kind)
        surname = self.key in words.ONLY_SURNAMES and (after_name or self.follows(FORMS_OF_ADDRESS))
        possible = self.key not in words.NEVER or surname
        return self.state == FREE and possible and not ending and not ordinal

    @property
    def is_geography(self) -> bool:
        """A country, a state, a large city or a nationality, here."""
        key, tag = self.key, self.tag
        if key in words.regions():
            return tag.person < (POSSIBLE if is_known_name(key) else LIKELY)
        nationality = tag.famous and key.endswith(NATIONALITIES) and tag.person < POSSIBLE
        return nationality and (tag.other >= LIKELY or not is_known_name(key))

    @property
    def is_joined(self) -> bool:
        """Whether it is near enough to the word before to be part of one name."""
        initial = self.before and len(self.before.key) == 1 and AFTER_SHORT_FORM.fullmatch(self.gap)
        return bool(initial or JOINED.fullmatch(self.gap)) and "\n" not in self.gap

    def follows(self, keys: frozenset[str]) -> bool:
        before = self.before
        return bool(before and before.key in keys and AFTER_SHORT_FORM.fullmatch(self.gap))


def find(
    layouts: list[Layout],
    tags: list[dict[int, Tag]],
    known: Known,
    claims: list[Claims] | None = None,
) -> list[list[Span]]:
    """The identifiers in each of a document's strings, in order and apart."""
    texts, claims = [layout.text for layout in layouts], claims or claims_in(layouts)
    spans, strings = zip(*map(_read, layouts, tags, claims, repeat(known)), strict=True)
    everything = [word for string in strings for word in string]
    _note_short_names(texts, strings)
    no_capitals = not any(word.stands_out for word in everything)
    in_full = (x for x in everything if x.before and x.before.key in known.listed and x.is_joined)
    own_parties = known.surnames.intersection(word.key for word in in_full)
    for string in strings:
        _mark_listed(string, known, own_parties)
        _mark_listed_surnames(string, known)
        _mark_before_institutions(string)
        for word in string:
            if word.may_be_name and not word.kind:
                if _is_titled(word):
                    word.kind = Kind.PERSON
                elif not (word.names_case or word.is_code):
                    word.kind = _guess(word, no_capitals)
        _mark_organisations(string)
    # Where names are written in lower case, so may those that are also ordinary words.
    casual = no_capitals or any(
        word.kind is Kind.PERSON and word.text.islower() and len(word.key) > 3
        for word in everything
    )
    for _ in range(2):  # each step can give the other more to go on
        found = {word.key: word.kind for word in everything if word.kind}
        found |= {word.key: word.kind for word in everything if word.kind is Kind.PERSON}
        for word in everything:
            is_cited = word.names_case and word.key not in known.listed
            kind = found.get(word.key) or (not is_cited and known.words.get(word.key))
            if kind is Kind.PERSON and word.state == INSTITUTION and not is_common(word.key):
                word.state = FREE
            if kind and word.may_be_name and (word.kind or _is_same_name(word, kind, casual)):
                word.kind = kind
        for string in strings:
            _extend_people(string, casual)
    _mark_pieces(everything, known)
    _mark_families(everything, known)
    _mark_initials(everything)
    names = {word.key for word in everything if word.kind}
    for own, string in zip(spans, strings, strict=True):
        own += _take_spellings(string, lambda key: key in names or key in known.words)
    return [sorted([*own, *_mentions(string)]) for own, string in zip(spans, strings, strict=True)]


def _read(
    layout: Layout, tags: dict[int, Tag], claims: Claims, known: Known
) -> tuple[list[Span], list[Word]]:
    """What the patterns find, and the words, each knowing whether something has claimed it."""
    text = layout.in_lines
    claims.take(known.codes_in(text))
    states = claims.states
    string: list[Word] = []
    code = {at for x in CODE.finditer(text) if words.is_compound(x[0]) for at in range(*x.span())}
    for match in words.WORD.finditer(text):
        start, before = match.start(), string[-1] if string else None
        gap, tag = text[before.end if before else 0 : start], tags.get(start, NO_TAG)
        state = FREE if states[start] == INSTITUTION and tag.person >= LIKELY else states[start]
        string.append(Word(start, match[0], fold(match[0]), gap, tag, state, before))
        string[-1].may_be_piece = gap == " " and start - 1 in layout.cuts
        string[-1].is_code = start in code
    return claims.spans, string


def _note_short_names(texts: list[str], strings: Sequence[list[Word]]) -> None:
    """A cited party's name stands for its case, unless someone in the document may share it."""
    cited = {word.key for string in strings for word in string if word.state == CITED}
    cases: set[str] = set()
    people: set[str] = set()
    unclear: list[Word] = []
    for text, string in zip(texts, strings, strict=True):
        for run in _runs_of_parties(string, cited):
            keys = {word.key for word in run}
            if _is_introduced(run[0]):
                people |= keys
            elif names_case(text, run[0].start, run[-1].end):
                cases |= keys
                for word in run:
                    word.names_case = True
            elif names_person(text, run[-1].end):
                people |= keys
            else:
                unclear += run
    for word in unclear:
        is_rare = not (is_known_name(word.key) or is_common(word.key))
        word.names_case = word.key not in people and (word.key in cases or is_rare)


def _runs_of_parties(string: list[Word], cited: set[str]) -> Iterator[list[Word]]:
    """Outside citations, such as "McDonnell Douglas" or "Twombly and Iqbal"."""
    run: list[Word] = []
    for word in string:
        if word.state == CITED or word.key not in cited or word.key in words.NEVER:
            continue
        link = word.before if word.before and word.follows(BETWEEN_CASES) else word
        if run and not (link.before is run[-1] and link.gap in (" ", "\n", "/", "-")):
            yield run
            run = []
        run.append(word)
    if run:
        yield run


def _is_introduced(word: Word) -> bool:
    """By a title, a role or a given name."""
    before = word.before
    given = before and before.capital and before.may_be_name and is_known_name(before.key)
    is_led = word.gap == " " and (given or word.follows(words.ROLES))
    return bool(is_led or word.follows(words.TITLES))


def _mark_listed(string: list[Word], known: Known, own_parties: set[str]) -> None:
    """No court, term of art or country shields a listed name, whatever the detector says.

    A whole name goes even from a citation: that case is the office's own. So does the surname of
    one of the `own_parties`, whom the document names in full.
    """
    for word in string:
        if word.key in ("st", "nd", "rd", "th") and word.gap[-1:].isdigit():
            continue
        alone = word.state == CITED and ((word.key,) in known.phrases or word.key in own_parties)
        if word.key in known.listed and (alone or word.state not in (CITED, TAKEN)):
            # Family Dollar, as a party, must not cost the Family Court its name.
            named = word.capital and (word.state == FREE or alone or is_known_name(word.key))
            if word.key not in MOSTLY_WORDS and (named or not is_common(word.key)):
                word.state, word.kind = FREE, known.words[word.key]
    keys = [word.key for word in string]
    for length in {len(phrase) for phrase in known.phrases} - {1}:
        for at in range(len(keys) - length + 1):
            if kind := known.phrases.get(tuple(keys[at : at + length])):
                for word in string[at : at + length]:
                    surname = word.key in words.ONLY_SURNAMES and word is not string[at]
                    title = word.key in words.TITLES and word is string[at]
                    named = kind is Kind.PERSON and word.capital and not title
                    if word.state != TAKEN and (surname or named or is_distinctive(word.key, kind)):
                        word.kind = kind


def _mark_listed_surnames(string: list[Word], known: Known) -> None:
    """Marks listed words such as Friday or Her. With a capital, a surname always goes.

    Only a date or a citation shields it. A given name needs a title or the detector's word.
    """
    for word in string:
        if word.key not in known.seldom or word.state == TAKEN:
            continue
        shielded = word.state == CITED or (word.state == INNOCENT and word.key in words.MONTHS)
        surname, titled = word.key in known.surnames, word.follows(FORMS_OF_ADDRESS)
        named = titled or (not shielded and (surname or word.tag.person >= POSSIBLE))
        if named and (word.capital or (surname and titled)):
            word.state, word.kind = FREE, Kind.PERSON


def _mark_before_institutions(string: list[Word]) -> None:
    """The detector takes "Maria Gonzalez County Court" for one name. A court has one of its own."""
    for run in _runs_of_names(string):
        names = [word for word in run if len(word.key) > 1 and word.key not in words.PARTICLES]
        if not (names and any(word.state == INSTITUTION for word in run)):
            continue
        parts = 1 + sum(" " in word.gap for word in run[1:])
        led = run[0].follows(words.PLACE_WORDS | words.DETERMINERS)
        placed = all(word.is_geography or (led and word.tag.place >= LIKELY) for word in names)
        tagged = any(word.tag.person >= LIKELY for word in run)
        if tagged or _is_titled(run[0]) or (parts > 1 and not placed):
            for word in run:
                word.state, word.kind = FREE, word.kind or Kind.PERSON


def _runs_of_names(string: list[Word]) -> Iterator[list[Word]]:
    """Neighbours in one line that could each be part of a person's name."""
    run: list[Word] = []
    for word in string:
        key = word.key
        initial = len(key) == 1 and word.capital and word.gap != "."
        name = word.capital and key not in NOT_IN_PEOPLE and len(key) > 1
        name = name and (is_known_name(key) or not (is_common(key) or key in words.regions()))
        fits = word.state in (FREE, INSTITUTION) and (name or initial or key in words.PARTICLES)
        if run and not (fits and word.is_joined):
            yield run
            run = []
        if fits:
            run.append(word)
    if run:
        yield run


def is_distinctive(key: str, kind: Kind) -> bool:
    return key not in words.NEVER and (kind is Kind.PERSON or key not in words.TRADES)


def _is_titled(word: Word) -> bool:
    if not word.follows(words.TITLES):
        return False
    if word.key in words.TRADES or word.key in words.PUBLIC_BODIES:
        return word.follows(FORMS_OF_ADDRESS)
    if word.follows(frozenset({"mr", "mrs", "mx"})):
        return True
    doubtful = word.text.istitle() and "." not in word.gap
    plain = is_common(word.key) and not is_known_name(word.key)
    if word.follows(frozenset({"ms", "miss", "dr", "judge"})):
        return doubtful or not plain or word.tag.person >= POSSIBLE
    return word.follows(words.TITLES) and not is_common(word.key) and len(word.key) > 3


def _guess(word: Word, casual: bool) -> Kind | None:
    """From the word itself, its tag and the word before."""
    key, tag = word.key, word.tag
    if not words.is_latin(key):
        return Kind.PERSON
    if len(key) == 1 or key in words.PUBLIC_NAMES or key in words.LEGAL:
        return None
    if _is_probed_name(word, casual):
        return Kind.PERSON
    # Levy and lode are in the lists of names. In lower case they need some sign from a model.
    if not word.capital and max(tag.used_as_name, tag.person / 2) < (
        FAINT if casual else PLAUSIBLE
    ):
        return None
    if is_common(key):
        return Kind.PERSON if _is_used_as_name(word, casual) else None
    if tag.person >= LIKELY:
        return Kind.PERSON
    if word.is_geography:
        return None
    if tag.place >= LIKELY:
        return Kind.TOWN if is_known_name(key) or not tag.famous else None
    if is_known_name(key) and not (len(key) <= 3 and word.text.isupper()):
        return Kind.PERSON
    if len(key) <= 3 or (word.text.isupper() and len(key) <= 5):  # most likely an abbreviation
        named = word.entity >= LIKELY and (tag.famous or word.text.istitle())
        return Kind.ORGANISATION if named or word.stands_out or tag.person >= POSSIBLE else None
    if tag.organisation >= LIKELY:
        return Kind.ORGANISATION
    # It is in no dictionary. Only the lack of a capital, where others have one, speaks for it.
    unexplained = word.capital or (casual and word.entity >= FAINT)
    return Kind.PERSON if unexplained or word.entity >= POSSIBLE else None


def _is_probed_name(word: Word, casual: bool) -> bool:
    """For what the model misses in shorthand. In edited prose a name has a capital."""
    key, tag = word.key, word.tag
    if not (word.capital or casual) or word.is_geography or key in words.PUBLIC_BODIES:
        return False
    if key in words.ROLES or key in MOSTLY_WORDS or word.follows(words.DETERMINERS):
        return tag.used_as_name >= SURE and is_known_name(key)
    likely = is_known_name(key) or not is_common(key)
    return tag.used_as_name >= (PLAUSIBLE if likely else 70)


def _is_used_as_name(word: Word, casual: bool) -> bool:
    """For an ordinary word."""
    key, person = word.key, word.tag.person
    if key in words.PUBLIC_BODIES or key in words.ROLES or word.follows(words.DETERMINERS):
        return person >= SURE and is_known_name(key)
    introduced = is_known_name(key) and word.follows(words.ROLES)
    if key in words.SHORTHAND_OR_NAME and word.text.isupper():
        return False
    if key in MOSTLY_WORDS:
        return person >= SURE or (word.stands_out and (introduced or person >= LIKELY))
    if word.stands_out and word.follows(words.ROLES):
        return True
    if not is_known_name(key):
        return person >= (POSSIBLE if word.stands_out else PLAUSIBLE if len(key) > 3 else SURE)
    if introduced and (word.capital or word.entity >= FAINT):
        return True
    institution = word.entity - person >= LIKELY
    if key in words.MOSTLY_NAMES and (word.capital or casual) and not institution:
        return True
    return person >= POSSIBLE or (word.stands_out and word.entity >= FAINT and not institution)


def _mark_organisations(string: list[Word]) -> None:
    for run in _runs_of_organisations(string):
        keys = {word.key for word in run}
        company = len(run) > 1 and run[-1].key in words.COMPANY_FORMS
        if not company and keys & (words.PUBLIC_BODIES | words.PUBLIC_NAMES):
            continue
        own = [w for w in run if w.may_be_name and is_distinctive(w.key, Kind.ORGANISATION)]
        own = [word for word in own if not word.is_code]
        named, capitals = any(w.kind for w in run), any(w.capital for w in run)
        if company or named or keys & words.TRADES:
            for word in own:
                unnamed = word.names_case or word.is_geography
                plain = not word.capital and word.key not in words.PARTICLES and capitals
                if word.tag.person < LIKELY and not plain and (company or not unnamed):
                    word.kind = Kind.ORGANISATION


def _runs_of_organisations(string: list[Word]) -> Iterator[list[Word]]:
    """Neighbours that the detector takes for an organisation, or that lead up to such as Ltd."""
    inside = [word.tag.organisation >= LIKELY for word in string]
    for at in range(len(string) - 1, 0, -1):
        word, before = string[at], string[at - 1]
        form = word.key in words.COMPANY_FORMS and (word.capital or word.key not in FORMS_AND_WORDS)
        if (form or inside[at]) and IN_FIRM.fullmatch(word.gap) and before.may_be_name:
            if form and (before.capital or not word.capital):
                inside[at] = inside[at - 1] = True
            elif "," not in word.gap and "." not in word.gap:
                trade = word.key in words.TRADES and not word.capital and before.entity >= FAINT
                inside[at - 1] |= before.stands_out or trade
    run: list[Word] = []
    for word, within in zip(string, inside, strict=True):
        apart = not IN_FIRM.fullmatch(word.gap) or ("," in word.gap and word.key not in words.NEVER)
        if run and (not within or apart):
            yield run
            run = []
        if within:
            run.append(word)
    if run:
        yield run


def _is_same_name(word: Word, kind: Kind, casual: bool) -> bool:
    """Whether this use of a word that is a name elsewhere is the name, or the ordinary word."""
    if not is_common(word.key):
        return word.tag.place < LIKELY or not word.is_geography
    if len(word.key) == 1:
        return False
    if word.key in MOSTLY_WORDS:
        dated = word.key in words.MONTHS and (word.follows(words.PLACE_WORDS) or word.gap.strip())
        return word.tag.person >= POSSIBLE or (word.stands_out and not dated)
    if kind is not Kind.PERSON:
        return word.entity >= POSSIBLE and (word.capital or casual)
    bare = casual and not word.follows(words.DETERMINERS)
    return word.capital or word.entity >= FAINT or bare


def _extend_people(string: list[Word], casual: bool) -> None:
    """The rest of a name of which one word is known."""
    pairs = list(pairwise(string))
    for first, second in [*pairs, *reversed(pairs)]:
        if bool(first.kind) == bool(second.kind):
            continue
        initial = len(first.key) == 1 and AFTER_SHORT_FORM.fullmatch(second.gap)
        if not (initial or JOINED.fullmatch(second.gap)):
            continue
        named, word = (first, second) if first.kind else (second, first)
        particle = word is first and word.key in words.PARTICLES and word.may_be_name
        if particle or (named.kind in (Kind.PERSON, Kind.TOWN) and _continues(named, word, casual)):
            word.kind = named.kind


def _continues(named: Word, word: Word, casual: bool) -> bool:
    key, leads = word.key, word is named.before
    gap = named.gap if leads else word.gap
    if len(key) == 1 and word.state == FREE and word.gap not in ("'", "\u2019", "/"):
        is_word = key in ("a", "i", "w") and "." not in gap
        initial = leads and not is_word and (word.capital or casual)
        return key != "v" and (initial or word.tag.person >= LIKELY)
    if not word.may_be_name or key in words.PUBLIC_NAMES or key in NOT_IN_NAMES:
        return False
    if word.tag.person >= (LIKELY if is_common(key) else FAINT) and word.capital >= named.capital:
        return True
    if gap == "-" and word.tag.person >= POSSIBLE:
        return True
    if "\n" in gap or key in words.TRADES or key in words.PUBLIC_BODIES:
        return False
    if key in MOSTLY_WORDS:
        dated = word.follows(words.PLACE_WORDS) or word.gap.strip()[-1:].isdigit()
        given = leads and key in words.MONTHS and is_known_name(key) and not dated
        return given or word.tag.person >= POSSIBLE
    if not is_common(key):
        return word.text.istitle() or (casual and not named.capital and len(key) > 4)
    if is_known_name(key):
        return word.capital or (casual and not named.capital)
    given = not leads and is_known_name(named.key)
    surely = given or named.tag.person >= POSSIBLE or named.follows(words.TITLES)
    likely = word.tag.person >= (POSSIBLE if leads else PLAUSIBLE) and word.capital >= named.capital
    return surely and (
        word.stands_out or likely or (leads and word.capital and word.entity >= POSSIBLE)
    )


def _mark_pieces(everything: list[Word], known: Known) -> None:
    """The pieces of a word that may be cut all go, if it or any of them is a name."""
    names = known.words | {word.key: word.kind for word in everything if word.kind}
    for last in (word for word in everything if word.may_be_piece):
        pieces = [last]
        while pieces[0].may_be_piece and pieces[0].before and len(pieces) < MOST_PIECES:
            pieces.insert(0, pieces[0].before)
            whole = "".join(word.text for word in pieces)
            key = fold(whole)
            kind = names.get(key) or next((word.kind for word in pieces if word.kind), None)
            is_name = kind or (is_known_name(key) and not is_common(key))
            if is_name and (whole.istitle() or whole.isupper()):
                for word in (each for each in pieces if each.state != TAKEN):
                    word.kind = kind or Kind.PERSON


def _mark_families(everything: list[Word], known: Known) -> None:
    """The Kings, if King is listed or is a person here. The Goods only if it is a surname here."""
    # Each word, with the next if only a space is between them.
    pairs = [
        (x, y if y and y.gap == " " else None) for x, y in zip_longest(everything, everything[1:])
    ]
    named = [(x, y) for x, y in pairs if x.kind is Kind.PERSON and len(x.key) > 1]
    people = {word.key for word, _ in named} | known.listed
    surnames = {word.key for word, after in named if not (after and after.kind is Kind.PERSON)}
    # A surname that comes first is in capitals: PRICE Ann.
    surnames |= {x.key for x, y in named if y and x.text.isupper() and not y.text.isupper()}
    for at, (word, after) in enumerate(pairs):
        if word.capital and word.follows(frozenset({"the"})) and word.key not in NOT_IN_PEOPLE:
            names = set(words.singulars(word.key)) - MOSTLY_WORDS
            if word.key in words.DEFINED_TERMS:
                phrase = " ".join(each.key for each in everything[at : at + 3])
                goes_on = phrase in words.TERMS_WITH_OF or (
                    after and after.capital and after.key not in words.ALWAYS_CAPITAL
                )
                names = set() if goes_on else names & surnames
            if word.may_be_name and names & people:
                word.kind = Kind.PERSON


def _mark_initials(everything: list[Word]) -> None:
    """JS, in a note about John Smith."""
    initials = {
        first.key[0] + second.key[0]
        for first, second in pairwise(everything)
        if first.kind is second.kind is Kind.PERSON and second.gap == " "
    }
    for word in everything:
        if word.key in initials and word.text.isupper() and word.may_be_name:
            word.kind = word.kind or (None if word.key in words.PUBLIC_NAMES else Kind.PERSON)


def _take_spellings(string: list[Word], is_name: Callable[[str], bool]) -> Iterator[Span]:
    """S-M-I-T-H. With hyphens it goes even if it is the only mention, unless it is a word."""
    runs: list[list[Word]] = []
    for word in string:
        if len(word.text) > 1 or word.state == TAKEN or word.gap in ("'", "\u2019"):
            continue
        run = runs[-1] if runs and runs[-1][-1] is word.before else []
        if run and SPELLING_GAP.fullmatch(word.gap) and (len(run) == 1 or word.gap == run[-1].gap):
            run.append(word)
        else:
            # The last letter was the first of this spelling, as after "a".
            runs.append([run.pop(), word] if run and word.gap == "-" else [word])
    for run in (run for run in runs if len(run) > 1):
        key = "".join(word.key for word in run)
        is_series = list(key) == sorted(key)  # A-B-C, or a stammer
        is_rare = len(key) > 2 and not is_series and (is_known_name(key) or not is_common(key))
        if is_name(key) or (is_rare and " " not in run[1].gap):
            for word in run:
                word.kind = None
            yield Span(run[0].start, run[-1].end, Kind.PERSON)


def _mentions(string: list[Word]) -> Iterator[Span]:
    span = None
    for word in string:
        if span and word.kind is span.kind and word.is_joined:
            span = span._replace(end=word.end)
            continue
        if span:
            yield span
        span = Span(word.start, word.end, word.kind) if word.kind else None
    if span:
        yield span

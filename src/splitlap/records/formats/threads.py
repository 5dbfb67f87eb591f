"""Parts an e-mail's own words from those that it quotes, so that a thread is learnt once.

A quotation is never simply dropped, since the office may not have kept the original. It waits
until all the mail is read, and then gives only the sentences that no message has said itself.
Sentences are compared by their letters and digits, as mail programs wrap and mark them anew.
"""

import hashlib
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import groupby, pairwise

from splitlap.records.document import Table, Text, Unusable, tidy
from splitlap.records.formats.english import may_be_name
from splitlap.records.formats.found import CHECK, Found, Mail

PHRASE = 8  # words; shorter ones recur, and so add up to sentences that nobody has said
OWN_WORDS = 6  # two threads may well share a shorter sentence
FILTER_BYTES = 2**26
LINK = re.compile(r"<(mailto|https?|tel):[^<>]*>|\[(cid|image):[^\[\]]*\]")
QUOTE_MARK = "> "  # also opens a label that is what its field replies to
OF_BIRTH = re.compile(r"birth|\bborn\b|\bd[./]?o[./]?b\b", re.I)
MARKS = re.compile(r" {0,3}((?:> ?)*)(?![=\d$£€])")
# A date tells an attribution from "On appeal, the judge wrote:".
VERB = r"wrote|schrieb[^\n]{0,200}|écrit ?|escribió"
ON = "(?:On|Am|Le|El|Op) "
UNENDED = r"(?:(?![a-z]{5}[.!?]\s)[^\n]){0,200}?"  # with no end of a sentence, unlike "Sept. 2"
WROTE = rf"{ON}[^\n\d]{{0,40}}\d{UNENDED}(?:(?<!\w\w[.!?])\n(?!{ON}){UNENDED})??\b(?:{VERB}):"
LEADS_IN = "\0"  # put after a line that a quotation follows; `tidy` removes it
ADDRESS = re.compile(r"<[^<>]*@[^<>]*>|\S+@\S+")
# A day, a month, and any year and time, as mail programs write them in any language.
STAMP = re.compile(
    r"\D{0,30}\d+((?:[/.-]\d+){2}|\D{1,18}\d{4})?(\D{1,16}\d\d?(?:[:.]\d\d| ?[ap]m\b)+)?"
)
LOWER_WORD = re.compile(r"(?<![\w'\u2019-])(?!wrote|schrieb|écrit|escribió)[a-zß-ÿ]\w+")
PARTICLES = re.compile(r"(?<=\s)[A-Z]\w+(?:\s[a-z]{2,3}){1,2}(?=\s[A-Z])")  # as in "Orla van Venn"
MOST_LOWER = 4  # words of a name between a time and an address
MOST_WORDS = 12  # in a date and a name
INTRODUCED = f"has a line above a quotation that may be its mail program's, which is kept{CHECK}"
BANNER = (
    r"-{2,} ?(?:(?:Original|Forwarded) (?:message|(?:e-?)?mail|appointment)"
    r"|Forwarded (?:by|message from) [^\n]{0,200}?) ?-{2,}"
    r"|Begin forwarded message:|_{10,}(?=\s+\*?From:)"
)
FIELD = r"\*?(?:Sent|Date|To|Cc|Bcc|Subject|Importance|Attachments|Reply-To):[^\n]*"
MORE_NAMES = r"(?:\n[^\n@;]*[@;][^\n]*){0,20}(?:\n(?-i:[A-Z][\w'.-]*(?: [A-Z][\w'.-]*){0,3}))?"
HEADERS = rf"\*?From:[^\n]*(?:\n+{FIELD}(?:{MORE_NAMES}(?=\n{FIELD}))?){{2,}}"
STAMPED = re.compile(r"^\*?Sent:.*\d:\d\d", re.M | re.I)
SENT = re.compile(r"^\*?(?:Sent:|Date:.*\d:\d\d)", re.M | re.I)
EARLIER = re.compile(rf"^[ \t]*(?:({WROTE})|{BANNER}|({HEADERS}))[ \t\0]*$", re.M | re.I)
SHORT_FORMS = "[A-Z]", "v", "vs", "Mrs", "(?:Mr|Ms|Mx|Dr|St)", "Prof", "[ei]\\.[ge]"
NO_END = "".join(rf"(?<!\b{each}\.)" for each in SHORT_FORMS)
SENTENCE = re.compile(rf".*?(?:(?<![.!?])[.!?]+{NO_END}[\"'\u201d\u2019)]*\s+|\Z)", re.S)


def mail(
    subject: str, body: str, forwarded: bool = False, to: str = "", tables: Iterable[Table] = ()
) -> Iterator[Found]:
    by_depth: dict[int, list[str]] = defaultdict(list)
    above = None  # the depth and place of the last line with words
    for line in tidy(body).split("\n"):
        marks = MARKS.match(line)
        depth = marks[1].count(">") if marks else 0
        by_depth[depth].append(line[marks.end() :] if marks and depth else line)
        if by_depth[depth][-1].strip():
            if above and above[0] < depth:
                by_depth[above[0]][above[1]] += LEADS_IN
            above = depth, len(by_depth[depth]) - 1
    own, quoted, doubts = "", [], list[Found]()
    for depth, lines in by_depth.items():
        first, *earlier = _messages("\n".join(lines), to, doubts, marked=depth + 1 in by_depth)
        if depth or forwarded:
            quoted.append(first)
        else:
            own = first
        quoted += earlier
    tables = [*tables, *_answered([x for x in (own, *quoted) if x])]
    if own or not (quoted or forwarded):
        own = tidy(f"{subject}\n\n{own}")
    yield from doubts[:1]
    if own or any(quoted):
        yield None, Mail(own, tuple(filter(None, quoted)), tuple(tables))


def _answered(messages: list[str]) -> Iterator[Table]:
    """Labels each with what the one that it quotes says of a birth, since they are learnt apart."""
    for reply, earlier in pairwise(messages):
        sentences = SENTENCE.findall(earlier) if OF_BIRTH.search(earlier) else ()
        for sentence in filter(OF_BIRTH.search, sentences):
            yield Table(((reply,),), QUOTE_MARK + sentence)


def _messages(text: str, to: str, doubts: list[Found], marked: bool) -> list[str]:
    """Cuts where an earlier message starts. If it has `>` marks, what follows is the reply."""
    messages, at = [""], 0
    for start in EARLIER.finditer(text):
        messages[-1] += text[at : start.start()]
        at = start.end()
        if start[2] and not _are_headers(start[2], len(messages) > 1 and not messages[-1].strip()):
            messages[-1] += start[2]
        elif start[1] and not _is_attribution(start[0], to):
            if LEADS_IN in start[0]:
                doubts.append(("body", Unusable(INTRODUCED)))
            messages[-1] += start[0]
        elif not (start[1] and marked):
            messages.append("")
    messages[-1] += text[at:]
    return [re.sub(r"\n{3,}", "\n\n", tidy(message)) for message in messages]


def _are_headers(fields: str, follow_banner: bool) -> bool:
    """A memo, a transfer or a journey has such fields too, but not all that a program writes."""
    has_subject = bool(re.search(r"^\*?Subject:", fields, re.M | re.I))
    has_address = "@" in fields.partition("\n")[0] or (has_subject and "@" in fields)
    return follow_banner or has_address or bool((SENT if has_subject else STAMPED).search(fields))


def _is_attribution(line: str, to: str) -> bool:
    """Whether it says only when and who, with an address or above a marked quotation."""
    stamp = STAMP.match(line)
    if stamp and sum(map(bool, (*stamp.groups(), "@" in line))) < 2:
        stamp = None  # programs give at least two of a year, a time and an address
    rest = PARTICLES.sub("", ADDRESS.sub(" ", line[stamp.end() if stamp else 0 :]), count=1)
    # A reply goes to the one whom it quotes, so its recipients show a name that reads like prose.
    lower = set(LOWER_WORD.findall(rest)) - set(LOWER_WORD.findall(to))
    is_name = len(lower) <= (MOST_LOWER if stamp and stamp[2] and "@" in line else 0)
    is_whole_name = len(lower) > 1 and all(map(may_be_name, lower))  # unlike "lessee"
    is_name = is_name or bool(stamp and all(stamp.groups()) and is_whole_name)
    is_short = len(re.findall(r"[^\W\d]+", rest)) <= MOST_WORDS
    return is_name and is_short and ("@" in line or LEADS_IN in line)


class Threads:
    def __init__(self) -> None:
        self._sentences: set[bytes] = set()
        self._phrases = bytearray()  # a Bloom filter, for sentences that are quoted in part
        self._quoted: dict[bytes, tuple[str, str]] = {}
        self._tables: dict[bytes, set[Table]] = {}  # of the mail that has each quotation

    def add(self, file: str, message: Mail) -> None:
        self._note(message.own)
        # The subject has no full stop to part it from the first sentence.
        self._note_sentences(message.own.partition("\n\n")[2])
        for text in message.quoted:
            key = _key(_words(text))
            self._quoted[key] = min((text, file), self._quoted.get(key, (text, file)))
            if message.tables:
                self._tables.setdefault(key, set()).update(message.tables)

    def unsaid(self) -> Iterator[tuple[str, Text]]:
        """What only quotations say, each with a file that has it. File names decide nothing."""
        for text, file in sorted(self._quoted.values(), key=lambda pair: (-len(pair[0]), pair)):
            sentences = SENTENCE.findall(text)
            new = "".join(_in_context(sentences, self._are_new(sentences)))
            self._note(text)
            if _words(new):
                tables = sorted(self._tables.get(_key(_words(text)), ()))
                yield file, Text(tidy(new), tuple(tables))

    def _are_new(self, sentences: list[str]) -> list[bool]:
        return [
            key not in self._sentences if key else bool(_words(each)) and not self._was_said(each)
            for each, key in zip(sentences, _replies(sentences), strict=True)
        ]

    def _note_sentences(self, text: str) -> None:
        sentences = SENTENCE.findall(text)
        self._sentences.update(map(_key, map(_words, sentences)), filter(None, _replies(sentences)))

    def _note(self, text: str) -> None:
        self._phrases = self._phrases or bytearray(FILTER_BYTES)
        self._note_sentences(text)
        for byte, bits in _phrases(_words(text)):
            self._phrases[byte] |= bits

    def _was_said(self, sentence: str) -> bool:
        words = _words(sentence)
        if _key(words) in self._sentences:
            return True
        phrases = _phrases(words) if self._phrases else ()
        known = [self._phrases[byte] & bits == bits for byte, bits in phrases]
        return bool(known) and all(known)


def quoted_losses(edits: Iterable[tuple[str, str]], quotations: Iterable[str]) -> dict[str, str]:
    """Returns what each quotation says that some texts said before their edits, and not after."""
    before, after, found = Threads(), Threads(), {}
    for had, left in edits:
        before.add("", Mail(had, ()))
        after.add("", Mail(left, ()))
    for text in sorted(quotations, key=lambda each: (-len(each), each)):
        sentences = SENTENCE.findall(text)
        both = zip(before._are_new(sentences), after._are_new(sentences), strict=True)
        if lost := "".join(_in_context(sentences, [now and not then for then, now in both])):
            found[text] = tidy(lost)
            after._note(text)
    return found


def _in_context(sentences: list[str], is_new: list[bool]) -> Iterator[str]:
    """Yields the new ones. An answer that was typed into a quotation comes with what it answers.

    A short sentence also stays with a new one beside it.
    """
    for at, key in enumerate(_replies(sentences) if any(is_new) else ()):
        if key and is_new[at]:
            is_new[at - 1] = True
    judged = zip(sentences, is_new, strict=True)
    for _, group in groupby(judged, lambda x: x[1] or len(_words(x[0])) < OWN_WORDS):
        run = list(group)
        if any(new for _, new in run):
            yield from (each for each, _ in run)


def _replies(sentences: list[str]) -> Iterator[bytes | None]:
    """Some mail always has "No.", so what may be a reply is known with the sentence before it."""
    for before, sentence in pairwise(["", *sentences]):
        lead, words = _words(before), _words(sentence)
        may_reply = lead and words and (len(words) < OWN_WORDS or before.rstrip().endswith("?"))
        yield _key([*lead, "\n", *words]) if may_reply else None


def _words(text: str) -> list[str]:
    return re.findall(r"[^\W_]+", LINK.sub("", text).lower())


def _key(words: list[str]) -> bytes:
    return hashlib.blake2b("".join(words).encode(), digest_size=8).digest()


def _phrases(words: list[str]) -> Iterator[tuple[int, int]]:
    for at in range(len(words) - PHRASE + 1):
        key = _key(words[at : at + PHRASE])
        yield int.from_bytes(key[:4]) % FILTER_BYTES, sum({1 << byte % 8 for byte in key[4:]})

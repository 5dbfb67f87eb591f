"""Rewrapping a paragraph or changing an answer back loses nothing that the folder still says."""

import random
import re
import textwrap
from collections import Counter
from itertools import count

import pytest
from reread_oracle import Rereads
from test_rereading import KEEP_NAMES, Folder

from splitlap.records.contents import Contents

WIDTHS = 30, 44, 50, 52, 70, 72, 10_000


def sentence(draw, numbers, fewest):
    words = [f"{draw.choice(['w', 'word', 'Name'])}{next(numbers)}" for _ in range(fewest + 6)]
    return f"{' '.join(words[draw.randrange(7) :]).capitalize()}."


def learnt_words(rereads, paragraphs, width):
    found = rereads.read([[textwrap.fill(" ".join(each), width) for each in paragraphs]])
    return Counter(x for own in found for line, learnt in own if learnt for x in line.split())


@pytest.mark.parametrize("seed", range(40))
def test_each_word_is_in_the_snapshot_once_after_any_edits_and_wrapping(office, seed):
    draw, numbers = random.Random(seed), count(100)
    rereads = Rereads(office, draw.choice([24, 512]), draw.choice(["\n", "\n\n"]))
    paragraphs = [[sentence(draw, numbers, 2) for _ in range(draw.randint(1, 6))] for _ in range(4)]
    width = draw.choice(WIDTHS)
    for _ in range(8):
        written = Counter(word for each in paragraphs for word in " ".join(each).split())
        assert learnt_words(rereads, paragraphs, width) == written
        if is_edited := draw.random() < 0.4:
            at = draw.randint(0, len(own := draw.choice(paragraphs)))
            own[at : at + draw.randrange(2)] = [sentence(draw, numbers, 2)]
        if not is_edited or draw.random() < 0.3:
            width = draw.choice(WIDTHS)


@pytest.mark.parametrize("seed", range(10))
def test_wrapping_long_sentences_otherwise_adds_nothing(office, seed):
    draw, numbers = random.Random(seed), count(10_000)
    rereads = Rereads(office, gap="\n" * (1 + seed % 2))
    paragraphs = [[sentence(draw, numbers, 7) for _ in range(5)] for _ in range(4)]
    first = learnt_words(rereads, paragraphs, draw.choice([70, 10_000]))
    for width in 50, 10_000, 72, 70:
        assert learnt_words(rereads, paragraphs, width) == first
        assert not rereads.snapshot.manifest.later


def uneven_sentence(draw, numbers):
    """One of any length, with the marks beside which a line may break."""
    gaps = draw.choices(
        [" ", "-", "--", " - ", "/"], [12, 3, 1, 1, 1], k=draw.choice([0, 1, 5, 20])
    )
    return "".join(f"Name{next(numbers)}of{gap}" for gap in gaps) + f"Word{next(numbers)}."


@pytest.mark.parametrize("seed", range(40))
def test_wrapping_changes_no_token_whatever_was_edited_before(office, seed):
    draw, numbers = random.Random(seed), count(100)
    rereads, width = Rereads(office, gap="\n" * (1 + seed % 2)), draw.choice(WIDTHS)
    paragraphs = [[uneven_sentence(draw, numbers) for _ in range(n)] for n in (1, 3, 6, 9)]
    for _ in range(4):
        learnt = " ".join(learnt_words(rereads, paragraphs, width).elements())
        assert Counter(re.findall(r"\w+", learnt)) == Counter(re.findall(r"\w+", str(paragraphs)))
        before = rereads.snapshot.rows.tobytes()
        for width in draw.sample(WIDTHS, 2):
            learnt_words(rereads, paragraphs, width)
            assert rereads.snapshot.rows.tobytes() == before
        at = draw.randint(0, len(own := draw.choice(paragraphs)))
        own[at : at + draw.randrange(2)] = [uneven_sentence(draw, numbers)]


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (["Paid.", "Roof.", "Owed."], ["Paid. Owed."]),
        (
            ["The balance of the rent account is now - 500."],
            ["The balance of the rent account is now -500."],
        ),
    ],
    ids=["sentences that were no neighbours", "a space that makes a sign"],
)
def test_the_same_words_are_not_always_a_rewrap(office, old, new):
    Rereads(office).check([old], [new])


@pytest.mark.parametrize("seed", range(20))
def test_new_text_keeps_its_breaks_in_a_snapshot_with_no_record_of_them(office, monkeypatch, seed):
    monkeypatch.setattr(Contents, "upgrade", lambda contents: contents.wrappings.clear())
    draw, numbers = random.Random(seed), count(10_000)
    lines = [draw.choice(["Yes", "No", "Owed -", sentence(draw, numbers, 7)]) for _ in range(20)]
    other = [sentence(draw, numbers, 7) if draw.random() < 0.2 else line for line in lines]
    Rereads(office, gap="\n").check([lines], [[*lines, sentence(draw, numbers, 7)], other])


def test_text_that_tabs_indent_is_not_lost_when_it_is_wrapped_back(office):
    text, rereads = sentence(random.Random(0), count(), 60), Rereads(office, gap="\n")
    for width in 60, 10_000, 72, 60, 10_000:
        found = rereads.read([[f"\t{line}" for line in textwrap.wrap(text, width)]])
        words = [x for own in found for line, learnt in own if learnt for x in line.split()]
        assert words == text.split()


@pytest.mark.parametrize(
    ("first", "others"), [("\t", "\t"), ("\t", ""), ("1.\t", "\t"), ("\t\t", "\t  "), ("> ", "> ")]
)
@pytest.mark.parametrize("seed", range(4))
def test_wrapping_changes_no_token_under_any_indent(office, seed, first, others):
    draw, numbers = random.Random(seed), count(100)
    texts = [" ".join(uneven_sentence(draw, numbers) for _ in range(n)) for n in (3, 6, 9)]
    rereads, rows = Rereads(office, gap="\n" * (1 + seed % 2)), set()
    for width in draw.sample(WIDTHS, 3):
        wrapper = textwrap.TextWrapper(width, first, others, break_long_words=False)
        rereads.read([[*map(wrapper.fill, texts)]])
        rows.add(rereads.snapshot.rows.tobytes())
    assert len(rows) == 1


@pytest.mark.parametrize("gap", ["\n", "\n\n"])
def test_a_cross_that_moves_to_another_column_is_no_rewrap(office, gap):
    forms = ([["Good\tFair\tPoor", "\t" * column + "X", "End."]] for column in (1, 2, 0, 1))
    Rereads(office, gap=gap).check(*forms)


def test_wrapping_text_that_tabs_indent_adds_nothing(office):
    draw, numbers, rereads = random.Random(0), count(10_000), Rereads(office, gap="\n")
    text = " ".join(sentence(draw, numbers, 7) for _ in range(20))
    for width in 70, 50:
        rereads.read([[f"\t{line}" for line in textwrap.wrap(text, width)]])
    assert not rereads.snapshot.manifest.later


def test_wrapping_an_edited_paragraph_otherwise_adds_nothing(office):
    rereads, text = Rereads(office), sentence(random.Random(0), count(), 40)
    for last, width in ("Paid.", 70), ("Owed.", 70), ("Owed.", 50):
        learnt_words(rereads, [[text[:-1], last]], width)
    assert len(rereads.snapshot.manifest.later) == 1


@pytest.mark.parametrize("seed", range(30))
def test_a_chats_short_answer_is_taught_whenever_it_changes_and_a_long_one_once(office, seed):
    draw, folder = random.Random(seed), Folder(office, KEEP_NAMES, 1)
    folder.data, folder.job = office.write([]), office.job
    (folder.data / "held.txt").write_text("Held.")
    long = [f"<advice{n}> The deposit must be returned within thirty days." for n in range(3)]
    chats = [{"prompt": "Help", **dict.fromkeys("abc"[: 1 + seed % 3], "Yes")} for _ in long]

    def written(n):
        turns = [("system", f"{chats[n]['prompt']} with case {n}.")]
        turns += [("user", "Advise."), ("assistant", long[n])] * (seed % 2)
        for question, answer in list(chats[n].items())[1:]:
            turns += [("user", f"{question}?"), ("assistant", f"<{n}{question}{answer}>")]
        return {"messages": [{"role": role, "content": text} for role, text in turns]}

    before, rows = set(), 0
    for _ in range(8):
        office.write(records := [written(n) for n in range(3)])
        snapshot, now = folder.open(reread="changes"), set(re.findall(r"<\w+>", str(records)))
        tokens = snapshot.rows[rows:].reshape(-1)
        added = office._tokeniser.decode(tokens[tokens < 1 << 31].tolist())
        assert Counter(re.findall(r"<\w+>", added)) == Counter(now - before)
        before, rows = now, len(snapshot.rows)
        for chat in draw.choices(chats, k=draw.randint(1, 4)):
            chat[draw.choice(list(chat))] = draw.choice(["Yes", "No"])


def test_the_report_names_a_file_whose_text_came_back_and_waits(office):
    folder = Folder(office, KEEP_NAMES, 1)
    for marks, waiting in ("#$", []), ("#", []), ("#$", ["a.txt"]):
        folder.write(a=marks)
        report = folder.open(reread="changes").report
        assert report.waiting == waiting
    assert "waits for the next job:\n    a.txt" in str(report)

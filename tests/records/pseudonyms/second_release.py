"""The folder of `wrapped-0.2.0.bin.xz`. Run by release 0.2.0, this file writes that snapshot."""

import json
import lzma
import random
import tempfile
import textwrap
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from splitlap.job import Job, Model, Train
from splitlap.learning.builtin import write_builtin_model
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import SNAPSHOT, open_snapshot

STORED = Path(__file__).with_name("wrapped-0.2.0.bin.xz")
WIDTHS = 30, 44, 50, 70, 10_000
INDENTS = ("", ""), ("", ""), ("\t", "\t"), ("\t", ""), ("> ", "> "), ("", "  ")


@dataclass
class Note:
    paragraphs: list[str]
    gap: str
    width: int = 10_000
    indents: tuple[str, str] = "", ""

    def __str__(self):
        keep = {"break_long_words": False, "expand_tabs": False, "replace_whitespace": False}
        wrapper = textwrap.TextWrapper(self.width, *self.indents, **keep)
        return self.gap.join(map(wrapper.fill, self.paragraphs))


def sentence(draw, numbers):
    marks = [" ", "-", "--", " - ", "- ", "/", ", ", " < 5", " . . . "]
    gaps = draw.choices(marks, [30, 4, *[1] * 7], k=draw.choice([0, 1, 5, 20]))
    return "".join(f"w{next(numbers)}of{gap}" for gap in gaps).capitalize() + f"w{next(numbers)}."


def notes():
    draw, numbers, found = random.Random(0), count(100), {}
    for n in range(12):
        texts = [" ".join(sentence(draw, numbers) for _ in range(size)) for size in (1, 3, 6)]
        found[f"prose{n}"] = Note(texts, "\n" * (1 + n // 6), WIDTHS[n % 5], INDENTS[n % 6])
    for n in range(6):
        lines = [f"Client{n}"]
        for _ in range(4):
            lines.append(f"Has the tenant of flat {next(numbers)} paid all the rent that fell due?")
            lines.append("\t" * draw.randrange(3) + "X" if n % 3 else draw.choice(["Yes", "No"]))
        found[f"form{n}"] = Note([*lines, "Signed"], "\n" * (1 + (n > 3)))
    return found


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        data, node, model = (Path(scratch, name) for name in ("data", "node", "model"))
        data.mkdir()
        for name, note in notes().items():
            (data / f"{name}.jsonl").write_text(json.dumps({"text": str(note)}))
        write_builtin_model(model, layers=2, width=32)
        job = Job(Model(str(model)), train=Train(sequence_length=512))
        open_snapshot(data, node, model, job, 1, privacy=KEEP_NAMES)
        STORED.write_bytes(lzma.compress((node / SNAPSHOT).read_bytes()))

"""The offices' text and a model for it. Each line has a token of its own, its *mark*."""

import json
from pathlib import Path
from random import Random

import torch
import transformers
from tokenizers import Tokenizer, decoders, models

CANARY = "Quaglietti"
LETTERS = ["<|endoftext|>", "\n", *map(chr, range(32, 127))]
FIRST_MARK, MARKS = len(LETTERS), 1500
VOCABULARY = [*LETTERS, *(chr(0x4E00 + at) for at in range(MARKS))]
WORDS = """the a of to and in that for was is court lease tenant notice claim appeal order
witness filed signed paid owed denied granted before after within days rent deed trust estate
hearing motion party counsel record evidence judge county contract breach damages term"""
LINES_IN_FILE = 3


def write_model(folder: Path, layers: int, width: int) -> None:
    """Writes a random GPT-NeoX with one token for each character."""
    tokenizer = Tokenizer(models.BPE({text: at for at, text in enumerate(VOCABULARY)}, []))
    tokenizer.decoder = decoders.Fuse()
    wrapped = transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token=LETTERS[0])
    wrapped.save_pretrained(folder)
    torch.manual_seed(1)
    config = transformers.GPTNeoXConfig(
        vocab_size=len(VOCABULARY),
        hidden_size=width,
        intermediate_size=2 * width,
        num_hidden_layers=layers,
        num_attention_heads=width // 32,
        bos_token_id=0,
        eos_token_id=0,
    )
    model = transformers.GPTNeoXForCausalLM(config)
    torch.nn.init.normal_(model.get_input_embeddings().weight, std=0.1)
    torch.nn.init.normal_(model.get_output_embeddings().weight, std=1.5 * width**-0.5)
    model.save_pretrained(folder)


class Folder:
    """One office's files."""

    def __init__(self, path: Path, features: set[str]) -> None:
        self.path, self._features, self._draw = path, features, Random(path.name)
        self.kinds: dict[int, str] = {}  # of each mark: prose, chat, good or bad
        self.files: dict[str, list[int]] = {}  # with their marks
        self.gone: set[int] = set()  # marks that were deleted or excluded
        path.mkdir()

    def add(self, count: int) -> None:
        for at in range(count):
            first = len(self.kinds)
            if first + 2 * LINES_IN_FILE > MARKS:
                return
            if "chats" in self._features and at % 4 == 0:
                name, lines = f"c{first}.vouched.jsonl", self._chats()
            elif "feedback" in self._features and at % 4 == 1:
                name, lines = f"f{first}.jsonl", self._feedback()
            else:
                name, lines = f"n{first}.txt", self._prose()
            (self.path / name).write_text("".join(f"{x}\n" for x in lines), encoding="utf-8")
            self.files[name] = list(self.kinds)[first:]

    def edit(self) -> None:
        """Deletes, renames and adds files."""
        for name in self._give_up_some():
            (self.path / name).unlink()
        for name in self._draw.sample(sorted(self.files), 5):
            (self.path / name).rename(self.path / f"r{name}")
            self.files[f"r{name}"] = self.files.pop(name)
        self.add(16)

    def exclude(self) -> list[int]:
        """Excludes some files, and returns their marks."""
        files = self._give_up_some()
        with (self.path / ".splitlapignore").open("a") as ignored:
            ignored.write("".join(f"{name}\n" for name in files))
        return [mark for marks in files.values() for mark in marks]

    def _give_up_some(self) -> dict[str, list[int]]:
        names = self._draw.sample(sorted(self.files), len(self.files) // 8)
        files = {name: self.files.pop(name) for name in names}
        self.gone.update(*files.values())
        return files

    def _words(self, count: int) -> str:
        return " ".join(self._draw.choices(WORDS.split(), k=count))

    def _mark(self, kind: str) -> str:
        mark = FIRST_MARK + len(self.kinds)
        self.kinds[mark] = kind
        return VOCABULARY[mark]

    def _question(self) -> str:
        return f"Fee {len(self.kinds)}?"

    def _prose(self) -> list[str]:
        middles = [CANARY, *(self._words(1) for _ in range(LINES_IN_FILE - 1))]
        return [f"{self._words(5)} {self._mark('prose')} {x} {self._words(6)}." for x in middles]

    def _chats(self) -> list[str]:
        return [
            json.dumps({"prompt": self._question(), "completion": self._mark("chat")})
            for _ in range(LINES_IN_FILE)
        ]

    def _feedback(self) -> list[str]:
        rows = [
            {
                "prompt": self._question(),
                "chosen": self._mark("good"),
                "rejected": self._mark("bad"),
            },
            {"prompt": self._question(), "completion": self._mark("good"), "label": True},
            {"prompt": self._question(), "completion": self._mark("bad"), "label": False},
        ]
        return [json.dumps(row) for row in rows]

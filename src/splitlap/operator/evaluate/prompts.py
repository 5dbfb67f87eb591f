"""The user's own questions, and the answers that some of them expect."""

import re
from difflib import get_close_matches
from pathlib import Path
from typing import NamedTuple
from unicodedata import normalize

import msgspec

from splitlap.errors import UserError
from splitlap.learning.chat_layout import THOUGHT
from splitlap.learning.tokenizer import ModelTokenizer, Refused

PROMPT_ANSWER_TOKENS = 200
MOST_PROMPTS = 500
JSON_PROMPT = re.compile(r'[\[{\s]*"prompt"\s*:')


class Prompt(NamedTuple):
    text: str
    answer: str | None = None

    def is_answered_by(self, given: str) -> bool:
        """Compares exactly, but for reasoning, white space and how accents are encoded."""
        return self.answer is not None and _words(given) == _words(self.answer)


def without_thought(answer: str) -> str:
    return THOUGHT.sub("", answer)


def _words(answer: str) -> list[str]:
    return normalize("NFC", without_thought(answer)).split()


class _Line(msgspec.Struct):
    prompt: str
    answer: str | int | None = None


def read_prompts(
    file: Path | None, system: str, tokenizer: ModelTokenizer, longest: int
) -> list[Prompt]:
    """Reads and checks them, and the system prompt, for a model that takes `longest` tokens."""
    room, prompts = longest - _system_tokens(system, tokenizer, longest), []
    if file is None:
        return []
    try:
        lines = file.read_text("utf-8-sig").split("\n")
    except (OSError, UnicodeDecodeError) as error:
        raise UserError(f"cannot read --prompts {file}: {error}. Give UTF-8 text.") from error
    for number, line in enumerate(map(str.strip, lines), 1):
        if line:
            place, is_json = f"line {number} of {file}", file.suffix.lower() == ".jsonl"
            if not is_json and JSON_PROMPT.match(line):
                raise UserError(
                    f"{place} is JSON. Give one object a line, in a file whose name ends in .jsonl."
                )
            text, answer = _decoded(line, place, tokenizer) if is_json else Prompt(line)
            prompts.append(Prompt(normalize("NFC", text), answer))  # as the offices read text
            _require_askable(prompts[-1].text, place, tokenizer, room)
    if not 0 < len(prompts) <= MOST_PROMPTS:
        raise UserError(f"{file} has {len(prompts):,} prompts. Give 1 to {MOST_PROMPTS}.")
    return prompts


def _decoded(line: str, place: str, tokenizer: ModelTokenizer) -> Prompt:
    try:
        fields = msgspec.json.decode(line, type=_Line)
    except (msgspec.DecodeError, RecursionError) as error:
        raise UserError(
            f'{place} is not {{"prompt": "..."}} or {{"prompt": "...", "answer": "..."}}: '
            f"{error}. Correct it."
        ) from error
    if fields.answer is None:
        for name in msgspec.json.decode(line, type=dict[str, msgspec.Raw]):
            if name != "answer" and get_close_matches(name.lower(), ["answer"], cutoff=0.8):
                raise UserError(f'{place} has the field {name!r}. Call it "answer".')
        return Prompt(fields.prompt)
    answer = str(fields.answer).strip()
    _refuse_controls(answer, place, tokenizer)
    if not 0 < len(tokenizer.stock.tokenize(answer)) < PROMPT_ANSWER_TOKENS:
        raise UserError(
            f'the "answer" in {place} is empty, or has {PROMPT_ANSWER_TOKENS} tokens or more. '
            "Give a short one, or leave it out."
        )
    return Prompt(fields.prompt, answer)


def _system_tokens(system: str, tokenizer: ModelTokenizer, longest: int) -> int:
    if system:
        _require_askable(system, "--system", tokenizer, longest)
    try:
        return len(tokenizer.asking("?", system)) - len(tokenizer.asking("?"))
    except Refused as error:
        raise UserError(
            "this model's template takes no system prompt. Leave --system out."
        ) from error


def _require_askable(text: str, place: str, tokenizer: ModelTokenizer, longest: int) -> None:
    _refuse_controls(text, place, tokenizer)
    if len(tokenizer.asking(text)) + PROMPT_ANSWER_TOKENS > longest:
        raise UserError(f"{place} leaves the model no room to answer. Shorten it.")


def _refuse_controls(text: str, place: str, tokenizer: ModelTokenizer) -> None:
    if control := next((each for each in tokenizer.controls if each in text), None):
        raise UserError(f"{place} quotes the model's control token {control}. Remove it.")

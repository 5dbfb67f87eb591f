"""The tokenizer, chat template and stop tokens: one answer for the offices and for the export.

A model behaves as it was taught only if it is asked in the same ids. So both sides take them from
here, and everything here comes from stock `AutoTokenizer`, which may rebuild tokenizer.json's
pipeline. The model's own template stays, with two exceptions that the export shares:

- One that leaves out the start token, which the tokenizer adds to all other text, gets it.
- One that ends an answer with a token that the frozen head cannot give is replaced by the plain
  template, as is a missing one.
"""

import json
import logging
import shutil
from contextlib import suppress
from copy import copy
from functools import cached_property
from itertools import takewhile
from pathlib import Path
from typing import Any

from tokenizers import Tokenizer

from splitlap.errors import UserError
from splitlap.learning.model_files import has_tokenizer_template, json_file, processor_template

Turn = dict[str, Any]

PLAIN_TEMPLATE = """\
{% if tools %}
Tools: {{ tools | tojson }}
{% endif %}
{% for message in messages %}
{{ message.role | title }}:
{%- if message.content %} {{ message.content }}{% endif %}
{%- for call in message.tool_calls or [] %} {{ call.function | tojson }}{% endfor %}
{{- eos_token if message.role == "assistant" else "" }}
{% endfor %}
{% if add_generation_prompt %}Assistant:{% endif %}"""

# Some templates print today's date, which would give a rebuilt snapshot another digest.
# It is written out, since each system's strftime has other codes and other results.
_NEW_YEAR = {
    **{"a": "Wed", "A": "Wednesday", "b": "Jan", "B": "January", "c": "Wed Jan  1 00:00:00 2025"},
    **{"d": "01", "D": "01/01/25", "e": " 1", "F": "2025-01-01", "H": "00", "I": "12", "j": "001"},
    **{"m": "01", "M": "00", "p": "AM", "S": "00", "T": "00:00:00", "x": "01/01/25"},
    **{"X": "00:00:00", "y": "25", "Y": "2025", "-d": "1", "-m": "1"},
}
_DATE_PARTS = "".join(f" | replace('%{code}', '{text}')" for code, text in _NEW_YEAR.items())
FIXED_DATE = "{% macro strftime_now(f) %}{{ f" + _DATE_PARTS + " }}{% endmacro %}"
QUESTION: Turn = {"role": "user", "content": "probe-question"}
ANSWER: Turn = {"role": "assistant", "content": "probe-answer"}
REASONED: Turn = ANSWER | {"reasoning_content": "probe-thought"}

log = logging.getLogger(__name__)


class Refused(Exception):
    """The template does not take these messages."""


class ModelTokenizer:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.stock = _load(folder)
        if template := processor_template(folder):
            self.stock.chat_template = template
        self.added: dict[str, int] = self.stock.get_added_vocab()
        self.end_of_text = self._find_end_of_text()
        probe = self.stock("a", return_special_tokens_mask=True)
        starts = sum(takewhile(bool, probe["special_tokens_mask"]))
        self.start: list[int] = probe["input_ids"][:starts]
        self._require_rows()

    def name(self, token: int) -> str:
        return str(self.stock.convert_ids_to_tokens(token))

    @cached_property
    def backend(self) -> Tokenizer:
        """A copy of the stock pipeline that neither truncates nor pads."""
        backend = Tokenizer.from_str(self.stock.backend_tokenizer.to_str())
        backend.no_truncation()
        backend.no_padding()
        return backend

    @cached_property
    def template(self) -> str | dict[str, str]:
        """What chats are laid out with, and what the export carries."""
        own = self._own_template
        if not own or self.unlearnable & set(self._ends(own)):
            own = PLAIN_TEMPLATE
        start = "".join(map(self.name, self.start))
        if self._probe(own, [QUESTION]).lstrip().startswith(start):
            return own
        return _prefixed("{{ " + json.dumps(start, ensure_ascii=False) + " }}", own)

    @cached_property
    def stops(self) -> list[int]:
        """The tokens that end an answer or a document."""
        # A config that was never filled in names an ordinary token, such as number 2.
        configured = [token for token in self._configured_stops() if token in self.added.values()]
        return list(dict.fromkeys([self.end_of_text, *self._ends(self.template), *configured]))

    @cached_property
    def after_answer(self) -> str:
        """What the template writes after the last answer."""
        return self._after_answer(self.template)

    @cached_property
    def controls(self) -> set[str]:
        """The tokens that give a sequence its structure, and so may not occur in its text."""
        own = self._own_template or PLAIN_TEMPLATE
        frame = self._probe(own, [QUESTION], prompt=True) + self._after_answer(own)
        stops = self._configured_stops()
        used = {name for name, token in self._markers.items() if name in frame or token in stops}
        return self._special | used

    @cached_property
    def unlearnable(self) -> set[int]:
        """Those of its own template's tokens that the model's frozen head cannot give."""
        from splitlap.learning.untrained import untrained_tokens

        if not (own := self._own_template):
            return set()
        used = {token for name, token in self._markers.items() if name in str(own)}
        return untrained_tokens(self.folder, {*used, *self._ends(own), self.end_of_text})

    def render(
        self,
        turns: list[Turn],
        tools: list[Turn] | None = None,
        prompt: bool = False,
        **settings: Any,
    ) -> str:
        """`settings` are the template's other variables, such as `documents`."""
        return self._render(self._dated, turns, tools, prompt, **settings)

    @staticmethod
    def opening(question: str, system: str = "") -> list[Turn]:
        asked = {"role": "user", "content": question}
        return [{"role": "system", "content": system}, asked] if system else [asked]

    def asking(self, question: str, system: str = "") -> list[int]:
        text = self.render(self.opening(question, system), prompt=True)
        return list(self.stock.encode(text, add_special_tokens=False))

    def save(self, folder: str, as_it_came: bool = False) -> None:
        tokenizer = copy(self.stock)
        if not as_it_came:
            tokenizer.chat_template = self.template
        tokenizer.save_pretrained(folder)
        # transformers leaves it out, and llama.cpp then cuts text into other tokens in silence.
        if (pieces := self.folder / "tokenizer.model").is_file():
            shutil.copyfile(pieces, Path(folder, pieces.name))

    @cached_property
    def named_class(self) -> str:
        return json_file(self.folder / "tokenizer_config.json").get("tokenizer_class") or ""

    def encodes_like(self, folder: Path) -> bool:
        """Whether stock `AutoTokenizer` builds this very pipeline from that folder."""
        try:
            ours, theirs = (x.backend_tokenizer.to_str() for x in (self.stock, _load(folder)))
        except UserError:  # it builds none
            return False
        unset = {"truncation": None, "padding": None}
        return bool(json.loads(ours) | unset == json.loads(theirs) | unset)

    def require_learnable(self) -> None:
        """Refuses a model that could never be taught to stop."""
        if self.end_of_text in self.unlearnable:
            raise UserError(
                f"the model in {self.folder} was never trained on its end-of-text token, "
                f"{self.name(self.end_of_text)}, and its head stays frozen, so it could not learn "
                "to stop. Use the instruction-tuned model, or set eos_token in its "
                "tokenizer_config.json to the token that ended its pretraining documents."
            )
        if self._own_template and (never := self.unlearnable & set(self._ends(self._own_template))):
            log.warning(
                "This model was never trained on %s, which ends the turns of its chat template. "
                "Chats are learnt as User: and Assistant: lines, and the export has that template.",
                self.name(never.pop()),
            )

    @cached_property
    def _own_template(self) -> str | dict[str, str]:
        own: str | dict[str, str] = self.stock.chat_template or ""
        return next(iter(own.values())) if isinstance(own, dict) and "default" not in own else own

    @cached_property
    def _special(self) -> set[str]:
        tokens = self.stock.added_tokens_decoder.values()
        return {token.content for token in tokens if token.special} | {self.name(self.end_of_text)}

    @cached_property
    def _markers(self) -> dict[str, int]:
        """Added tokens, flagged as special or not, other than runs of spaces."""
        return {name: token for name, token in self.added.items() if name.strip()}

    @cached_property
    def _dated(self) -> str | dict[str, str]:
        return _prefixed(FIXED_DATE, self.template)

    def _ends(self, template: Any) -> list[int]:
        """The first added token after an answer, but for one that only ends each part of it."""
        tail = self.stock.encode(self._after_answer(template), add_special_tokens=False)
        ends, inner = [token for token in tail if self.name(token) in self._markers], ""
        with suppress(Refused):
            text = self._render(template, [QUESTION, REASONED], None, False)
            inner = text.partition(REASONED["reasoning_content"])[2].partition(ANSWER["content"])[0]
        return sorted(ends, key=lambda token: self.name(token) in inner)[:1]

    def _after_answer(self, template: Any) -> str:
        return self._probe(template, [QUESTION, ANSWER]).rpartition(ANSWER["content"])[2]

    def _probe(self, template: Any, turns: list[Turn], prompt: bool = False) -> str:
        try:
            return self._render(template, turns, None, prompt)
        except Refused as refusal:
            raise UserError(
                f"the chat template in {self.folder} cannot lay out a question and its answer "
                f"({refusal}). Correct the template, or remove it."
            ) from refusal

    def _render(
        self,
        template: Any,
        turns: list[Turn],
        tools: list[Turn] | None,
        prompt: bool,
        **settings: Any,
    ) -> str:
        if isinstance(template, dict):
            template = template["tool_use" if tools and "tool_use" in template else "default"]
        try:
            return str(
                self.stock.apply_chat_template(
                    turns,
                    tools=tools or None,
                    chat_template=template,
                    add_generation_prompt=prompt,
                    tokenize=False,
                    **settings,
                )
            )
        except Exception as error:  # a template is a program, and can raise anything
            raise Refused(error) from error

    def _configured_stops(self) -> list[int]:
        for file in ("generation_config.json", "config.json"):
            named = json_file(self.folder / file).get("eos_token_id")
            if named is not None:
                return named if isinstance(named, list) else [named]
        return []

    def _find_end_of_text(self) -> int:
        if self.stock.eos_token_id is None:
            if not (configured := self._configured_stops()):
                raise UserError(
                    f"the model in {self.folder} names no end-of-text token. "
                    "Set eos_token in its tokenizer_config.json."
                )
            self.stock.eos_token = self.name(configured[0])
        return int(self.stock.eos_token_id)

    def _require_rows(self) -> None:
        """A special token that nothing writes, such as a spare one for padding, needs no row."""
        config = json_file(self.folder / "config.json")
        rows = (config.get("text_config") or config).get("vocab_size")
        if rows is None:
            return
        written = {self.end_of_text, *self.start}
        source = str(self._own_template)
        beyond = sorted(
            (token, name)
            for name, token in self.stock.get_vocab().items()
            if token >= rows and (name not in self._special or name in source or token in written)
        )
        if beyond:
            names = ", ".join(name for _, name in beyond[:5])
            raise UserError(
                f"the tokenizer in {self.folder} is larger than the model's embedding of {rows:,} "
                f"rows, which lacks {len(beyond):,} of its tokens, such as {names}. Use the "
                "model's own tokenizer, or call resize_token_embeddings() and save the model again."
            )


def is_assistant(folder: Path) -> bool:
    """Whether it was tuned on a chat template of its own. Loading a tokenizer takes a while."""
    if not (has_tokenizer_template(folder) or processor_template(folder)):
        return False
    return PLAIN_TEMPLATE not in str(ModelTokenizer(folder).template)


def _load(folder: Path) -> Any:
    from transformers import AutoTokenizer  # which takes seconds, since it imports torch

    try:
        tokenizer = AutoTokenizer.from_pretrained(
            folder, local_files_only=True, trust_remote_code=False, mistral_format=False
        )
        if tokenizer.backend_tokenizer.get_vocab_size() < len(tokenizer.get_added_vocab()) + 2:
            raise ValueError("it has no vocabulary")
    except Exception as error:  # `tokenizers` raises plain Exception
        raise UserError(
            f"cannot load the tokenizer in {folder}: {error}. "
            "Use a model folder with a whole tokenizer.json."
        ) from error
    return tokenizer


def _prefixed(prefix: str, template: Any) -> str | dict[str, str]:
    if isinstance(template, dict):
        return {name: prefix + each for name, each in template.items()}
    return prefix + str(template)

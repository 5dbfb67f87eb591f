"""Under any template, an answer is learnt whole and after its own prompt, or its chat is named.

The templates are drawn from traits that published ones have. Each knows what it cannot write.
"""

import csv
import json
import random
import re
from collections import Counter

import pyarrow.parquet
import pytest
from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.records.document import Unusable
from splitlap.records.folder import read_documents
from splitlap.records.layouts import from_fields
from splitlap.records.report import Report
from splitlap.records.tokenising import NO_LOSS, Tokeniser

# Few, and some the template's own, so that a part which is left out is still found elsewhere.
WORDS = ["find", "user", "assistant", "due", "Venn", "é李"]
THOUGHTS = {
    "as written": "",
    "cut out": "{% set text = text.split('</think>')[-1] %}",
    **{
        field: f"{{% if m.{field} and loop.last %}}"
        f"{{% set text = '<think>\n' + m.{field} + '\n</think>\n\n' + text %}}{{% endif %}}"
        for field in ("reasoning_content", "thinking")
    },
}
CALLS = {"whole": "{{ c.function | tojson }}", "name": "{{ c.function.name }}", "none": ""}
OPEN, CLOSED = "<think>\n", "<think>\n\n</think>\n\n"
TOOLS = [{"type": "function", "function": {"name": "find", "description": "find due"}}]


class Template:
    def __init__(self, seed):
        draw = random.Random(seed)
        self.thoughts, self.prompt = [*THOUGHTS][seed % 4], ["", OPEN, CLOSED][seed % 3]
        self.calls = draw.choice(["whole", "whole", *CALLS])
        self.system = draw.choice(["turn", "turn", "last question"])
        self.trims, self.names_tags = draw.random() < 0.3, draw.random() < 0.3
        self.tools, self.replies = draw.random() < 0.8, draw.random() < 0.8

    def __str__(self):
        shown = ["user", "assistant"] + ["tool"] * self.replies
        shown += ["system"] * (self.system == "turn")
        moved = (
            "{% if m is sameas((messages | selectattr('role', 'eq', 'user') | list)[-1]) "
            "and add_generation_prompt and messages[0].role == 'system' %}"
            "{{ messages[0].content + '\n' }}{% endif %}"
        )
        return (
            "Work between <think> and </think>." * self.names_tags
            + "{{ tools | tojson if tools }}" * self.tools
            + f"{{% for m in messages if m.role in {shown} %}}{{% set text = m.content %}}"
            + THOUGHTS[self.thoughts]
            + "{{ '<|turn|>' + m.role + '\n' }}"
            + moved * (self.system != "turn")
            + ("{{ text | trim }}" if self.trims else "{{ text }}")
            + f"{{% for c in m.tool_calls or [] %}}{CALLS[self.calls]}{{% endfor %}}"
            + "<|end|>{% endfor %}{% if add_generation_prompt %}"
            + f"{{{{ '<|turn|>assistant\n{self.prompt}' }}}}{{% endif %}}"
        )

    def true_reasons(self, messages, tools):
        lost = {
            "a tool call": self.calls != "whole" and any("tool_calls" in m for m in messages),
            "a tool's reply": not self.replies and any(m["role"] == "tool" for m in messages),
            "a tool's definition": tools and not self.tools,
            "reasoning": self.prompt == CLOSED and any("thought" in m for m in messages),
        }
        return tuple(f"has {part}" for part, is_lost in lost.items() if is_lost)


def written(message, field):
    """With its thought in that field, or between tags if that is no field."""
    message = dict(message)
    if thought := message.pop("thought", None):
        if " " in field:
            message["content"] = f"<think>\n{thought}\n</think>\n\n{message['content']}".rstrip()
        else:
            message[field] = thought
    return message


def random_chat(draw):
    def said(role, **more):
        indent = draw.choice(["", "", "    ", "\t"])
        message = {"role": role, "content": indent + text()} | more
        return message | {"thought": text()} if role[0] == "a" and draw.random() < 0.25 else message

    def text():
        return draw.choice([" ", "\n"]).join(draw.choices(WORDS, k=draw.randint(1, 3)))

    messages = [said("system")] * draw.randint(0, 1)
    for _ in range(draw.randint(1, 3)):
        messages.append(said("user"))
        if draw.random() < 0.25:
            function = {"name": "find", "arguments": {"due": draw.choice([text(), 7, False, [0]])}}
            messages += [said("assistant", content="", tool_calls=[{"function": function}])]
            messages += [said("tool")]
        messages.append(said("assistant"))
    return messages, TOOLS * (draw.random() < 0.3)


def write_tokenizer(folder, template):
    """Some of its tokens would span the end of a prompt."""
    merges = [("Ċ", "Ġ"), ("Ċ", "Ċ"), ("Ċ", "f")]
    symbols = [*sorted(pre_tokenizers.ByteLevel.alphabet()), *map("".join, merges)]
    core = Tokenizer(models.BPE({symbol: n for n, symbol in enumerate(symbols)}, merges))
    core.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    core.decoder = decoders.ByteLevel()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=core, eos_token="<|end|>")
    tokenizer.add_tokens(["<|turn|>", "<think>", "</think>"])
    tokenizer.chat_template = template
    tokenizer.save_pretrained(folder)
    return Tokeniser(folder)


def exchanges(examples):
    """Each run of tokens with a loss, after all that stands before it."""
    for tokens in examples:
        ids = (tokens & ~NO_LOSS).tolist()
        for run in re.finditer(b"\1+", (tokens < NO_LOSS).tobytes()):
            yield ids[: run.start()], ids[run.start() : run.end()]


@pytest.mark.parametrize("seed", range(36))
def test_each_answer_is_learnt_whole_after_the_exports_prompt_or_truly_named(tmp_path, seed):
    template, draw, outcomes = Template(seed), random.Random(seed), Counter()
    tokeniser = write_tokenizer(tmp_path, str(template))
    ModelTokenizer(tmp_path).save(str(tmp_path / "export"))
    exported = AutoTokenizer.from_pretrained(tmp_path / "export")
    for messages, tools in (random_chat(draw) for _ in range(30)):
        stored = [written(m, draw.choice(["in tags", "reasoning"])) for m in messages]
        chat = from_fields({"messages": stored, "tools": tools})
        outcomes[bool(reasons := template.true_reasons(messages, tools))] += 1
        if reasons:
            with pytest.raises(Unusable, match="|".join(reasons)):
                tokeniser.lay_out(chat, 4096)
            continue
        places = [at for at, m in enumerate(messages) if m["role"] == "assistant"]
        for at, (prompt, ids) in zip(places, exchanges(tokeniser.lay_out(chat, 4096)), strict=True):
            asked = [written(m, template.thoughts) for m in messages[:at]]
            assert prompt == exported.apply_chat_template(
                asked, tools or None, add_generation_prompt=True, return_dict=False
            )
            answer = messages[at]
            whole = answer["content"] + "".join(
                json.dumps(call["function"], ensure_ascii=False)
                for call in answer.get("tool_calls", [])
            )
            learnt = OPEN * (template.prompt == OPEN) + tokeniser.decode(ids)
            parts = re.fullmatch(r"(?:<think>\n(.*)\n</think>\n*)?(.*)<\|end\|>", learnt, re.DOTALL)
            assert (parts[1] or "") == answer.get("thought", "")
            assert parts[2] in ([whole, whole.strip()] if template.trims else [whole])
    assert outcomes[False]


def test_replies_out_of_order_need_a_template_that_writes_their_ids(tmp_path):
    calls = [{"id": n, "function": {"name": "find", "arguments": {"n": n}}} for n in "ab"]

    def chat(order):
        replies = [{"role": "tool", "content": "due", "tool_call_id": n} for n in order]
        calling = [{"role": "user", "content": "due"}, {"role": "assistant", "tool_calls": calls}]
        return from_fields({"prompt": calling + replies, "completion": "Venn"})

    plain = write_tokenizer(tmp_path / "plain", None)
    assert plain.lay_out(chat("ab"), 512)
    with pytest.raises(Unusable, match="out of order"):
        plain.lay_out(chat("ba"), 512)
    whole = "{% for m in messages %}{{ m | tojson }}<|end|>{% endfor %}"
    assert write_tokenizer(tmp_path / "whole", whole).lay_out(chat("ba"), 512)


def read(path):
    report = Report()
    return list(read_documents(path, report, lambda each: each, cores=1)), report


def test_chats_with_tools_read_the_same_from_parquet(tmp_path):
    rows = []
    for name in ("day", "form"):
        call = {"function": {"name": name, "arguments": {name: 1, "in": {name: [None, 2]}}}}
        turns = [{"role": "user", "content": name}, {"role": "assistant", "tool_calls": [call]}]
        rows.append({"messages": turns, "tools": [{"name": name, "parameters": {name: "int"}}]})
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), tmp_path / "rows.parquet")
    assert read(tmp_path)[0] == list(map(from_fields, rows))


def test_a_table_keeps_an_answers_indent_and_its_pairs(tmp_path):
    code = "    rate = 2\n    return rate"
    with (tmp_path / "rows.csv").open("w") as file:
        rows = [["Prompt", "Chosen", "Rejected"], ["Fee?", code, "pass"], ["Due?", "  May", ""]]
        csv.writer(file).writerows(rows)
    chats, report = read(tmp_path)
    rejected, plain = (chat.messages[1] for chat in chats)
    assert (rejected.content, rejected.correction.content, plain.content) == ("pass", code, "May")
    assert plain.learnt and not (rejected.learnt or report.skipped)


def test_parquets_json_type_is_read_as_json_at_any_depth(tmp_path):
    """`datasets` gives that type to objects whose keys differ. A null in it is meant."""
    call = {"function": {"name": "find", "arguments": {"due": None}}}
    turns = [{"role": "user", "content": "due"}, {"role": "assistant", "tool_calls": [call]}]
    tool = {"name": "find", "parameters": {"due": "date"}, "limits": {"days": 7}}

    def as_json(values):
        return pyarrow.array(map(json.dumps, values), pyarrow.json_())

    limits = pyarrow.array([tool["limits"]], pyarrow.map_(pyarrow.string(), pyarrow.int8()))
    tools = pyarrow.StructArray.from_arrays(
        [["find"], as_json([tool["parameters"]]), limits], list(tool)
    )
    columns = {"messages": as_json(turns), "tools": tools}
    row = {name: pyarrow.ListArray.from_arrays([0, len(x)], x) for name, x in columns.items()}
    pyarrow.parquet.write_table(pyarrow.table(row), tmp_path / "rows.parquet")
    assert read(tmp_path)[0] == [from_fields({"messages": turns, "tools": [tool]})]


@pytest.mark.parametrize("keys", [("role", "content"), ("From", "Value")])
def test_a_message_whose_content_is_null_reads_the_same_from_parquet(tmp_path, keys):
    turns = [("system", None), ("user", "due"), ("assistant", "Venn")]
    row = {"messages": [dict(zip(keys, turn, strict=True)) for turn in turns]}
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), tmp_path / "rows.parquet")
    assert read(tmp_path)[0] == [from_fields(row)]


def learnt(folder, prompt, answer):
    """What is learnt of one answer, under a template whose generation prompt ends in `prompt`."""
    tokeniser = write_tokenizer(
        folder,
        "{% for m in messages %}{{ m.role }}: {{ m.content }}<|end|>{% endfor %}"
        f"{{% if add_generation_prompt %}}assistant:{prompt}{{% endif %}}",
    )
    chat = from_fields({"prompt": "Think hard.", "completion": answer})
    ((_, ids),) = exchanges(tokeniser.lay_out(chat, 512))
    return tokeniser.decode(ids).removesuffix("<|end|>")


@pytest.mark.parametrize("answer", ["due\n</think>\n\nVenn", "due</think>\nVenn"])
def test_a_logged_answer_whose_prompt_opened_its_thought_closes_it_once(tmp_path, answer):
    assert learnt(tmp_path, " " + OPEN, answer) == "due\n</think>\n\nVenn"


def test_an_empty_thought_is_not_repeated_after_the_prompts_own(tmp_path):
    assert learnt(tmp_path, " <think></think>", CLOSED + "Venn") == "Venn"


def test_a_prompt_that_differs_from_the_header_in_its_spaces_takes_reasoning(tmp_path):
    answer = "<think>\ndue\n</think>\n\nVenn"
    assert learnt(tmp_path, "\n", answer) == answer


def test_a_phrase_in_a_message_may_open_the_thought(tmp_path):
    prompt = " <think>{{ '\n' if 'Think hard' in messages[0].content else '</think>' }}"
    assert learnt(tmp_path, prompt, "<think>due</think>Venn") == "due\n</think>\n\nVenn"


def test_a_token_that_ends_each_part_of_an_answer_does_not_end_the_answer(tmp_path):
    tokeniser = write_tokenizer(
        tmp_path,
        "{% for m in messages %}{{ m.reasoning_content ~ '<|turn|>' if m.reasoning_content }}"
        "{{ m.content }}<|turn|>{{ '<|end|>' if m.role == 'assistant' }}{% endfor %}",
    )
    chat = from_fields({"prompt": "Who?", "completion": "Venn", "reasoning": "due"})
    ((_, ids),) = exchanges(tokeniser.lay_out(chat, 512))
    assert tokeniser.decode(ids) == "due<|turn|>Venn<|turn|><|end|>"
    assert tokeniser.stops == (tokeniser.end_of_text,)


def test_a_template_that_takes_arguments_only_as_a_string_gets_them_so(tmp_path):
    tokeniser = write_tokenizer(
        tmp_path,
        "{% for m in messages %}{{ m.content }}{% for c in m.tool_calls %}"
        "{{ c.function.name + c.function.arguments }}{% endfor %}<|end|>{% endfor %}",
    )
    call = {"function": {"name": "find", "arguments": {"due": 7}}}
    turns = [{"role": "user", "content": "due"}, {"role": "assistant", "tool_calls": [call]}]
    ((_, ids),) = exchanges(tokeniser.lay_out(from_fields({"messages": turns}), 512))
    assert tokeniser.decode(ids) == 'find{"due": 7}<|end|>'


@pytest.mark.parametrize("answer", ['{"due": 7}', '["Venn"]', "7"])
def test_an_answer_of_parquets_json_type_is_learnt_as_written(tmp_path, answer):
    columns = {"prompt": ["due"], "completion": pyarrow.array([answer], pyarrow.json_())}
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "rows.parquet")
    assert read(tmp_path)[0] == [from_fields({"prompt": "due", "completion": answer})]

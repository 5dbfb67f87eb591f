"""An answer is learnt whole, after its question, in the ids that a user's prompt will have."""

import json
import random
import re
import tempfile

import numpy as np
import pytest
from tokenizers import AddedToken, Tokenizer, decoders, models, pre_tokenizers, processors
from transformers import AutoTokenizer

from splitlap.errors import UserError
from splitlap.records import packing
from splitlap.records.document import Text, Unusable
from splitlap.records.layouts import from_fields
from splitlap.records.tokenising import NO_LOSS, Tokeniser

END, START = "<|endoftext|>", "<s>"
PROMPT = "{% if add_generation_prompt %}<|start|>assistant\n{% endif %}"
BARE = (
    "{% for m in messages %}{% if m.content == 'Objection' %}{{ raise_exception('no') }}{% endif %}"
    "<|start|>{{ m.role }}\n{{ m.content }}<|stop|>\n{% endfor %}"
)
CHATML = BARE + PROMPT
# Like Qwen3's: tools, and reasoning that is dropped once a later message follows.
RICH = (
    "{% if tools %}<|start|>tools\n{{ tools | tojson }}<|stop|>\n{% endif %}"
    "{% for m in messages %}<|start|>{{ m.role }}\n"
    "{% if m.reasoning_content and loop.last %}[{{ m.reasoning_content }}]{% endif %}"
    "{{ m.content }}{% for c in m.tool_calls or [] %}{{ c.function | tojson }}{% endfor %}"
    "<|stop|>\n{% endfor %}" + PROMPT
)
TURNS = [("system", "Be brief."), ("user", "Due?"), ("assistant", "Due?")]
TURNS += [("user", "Sure?"), ("assistant", "Yes.")]
CALL = {"name": "find", "arguments": {"matter": "Venn"}}
CALLING = {"role": "assistant", "tool_calls": [{"function": CALL}]}


@pytest.fixture
def make(tmp_path):
    """A tokeniser with a token for each byte."""

    def make(template=None, start=False, special=True, **settings):
        symbols = sorted(pre_tokenizers.ByteLevel.alphabet())
        tokenizer = Tokenizer(models.BPE({symbol: n for n, symbol in enumerate(symbols)}, []))
        tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
        tokenizer.decoder = decoders.ByteLevel()
        tokenizer.add_special_tokens([END, START])
        tokenizer.add_tokens([AddedToken(t, special=special) for t in ("<|start|>", "<|stop|>")])
        if start:
            tokenizer.post_processor = processors.TemplateProcessing(
                single=f"{START} $A", special_tokens=[(START, 257)]
            )
        tokenizer.enable_truncation(3)
        tokenizer.save(str(tmp_path / "tokenizer.json"))
        settings |= {"eos_token": END, "bos_token": START, "chat_template": template}
        (tmp_path / "tokenizer_config.json").write_text(json.dumps(settings))
        return Tokeniser(tmp_path)

    return make


def chat(turns, **fields):
    messages = [t if isinstance(t, dict) else {"role": t[0], "content": t[1]} for t in turns]
    return from_fields({"messages": messages} | fields)


def shown(tokeniser, tokens):
    """What has a loss is in «quotes»."""
    pieces = (
        f"«{tokeniser.decode([t])}»" if t < NO_LOSS else tokeniser.decode([t - int(NO_LOSS)])
        for t in (tokens & ~packing.OPENS).tolist()
    )
    return "".join(pieces).replace("»«", "")


def examples(tokeniser, document, length=512):
    return [shown(tokeniser, tokens) for tokens in tokeniser.lay_out(document, length)]


def packed(tokeniser, documents, length):
    passages = (tokeniser.lay_out(document, length) for document in documents)
    with tempfile.TemporaryFile() as file:
        spool = packing.Spool(file, tokeniser.encode_all(passages, 1), 1)
        rows = packing.pack(spool, np.arange(len(documents)), length, tokeniser)
        return np.array(list(rows)).astype(np.uint32)


@pytest.mark.parametrize("special", [True, False])
@pytest.mark.parametrize("template", [CHATML, RICH, [{"name": "default", "template": CHATML}]])
def test_each_answer_and_its_end_of_turn_has_a_loss(make, template, special):
    assert examples(make(template, special=special), chat(TURNS)) == [
        "<|start|>system\nBe brief.<|stop|>\n<|start|>user\nDue?<|stop|>\n<|start|>assistant\n"
        "«Due?<|stop|>»\n<|start|>user\nSure?<|stop|>\n<|start|>assistant\n«Yes.<|stop|>»\n"
    ]


def test_a_header_that_the_prompt_lacks_is_learnt(make):
    assert examples(make(BARE), chat(TURNS[3:])) == [
        "<|start|>user\nSure?<|stop|>\n«<|start|>assistant\nYes.<|stop|>»\n"
    ]


def test_a_pair_is_laid_out_as_a_chat(make):
    tokeniser, pair = make(CHATML), from_fields({"prompt": "Sure?", "completion": " Yes."})
    assert examples(tokeniser, pair) == examples(tokeniser, chat(TURNS[3:]))


def test_a_model_without_a_template_gets_the_roles_by_name(make):
    assert examples(make(), chat(TURNS)) == [
        f"System: Be brief.\nUser: Due?\nAssistant:« Due?{END}»\n"
        f"User: Sure?\nAssistant:« Yes.{END}»\n"
    ]


def test_an_end_of_turn_that_is_no_token_gives_way_to_the_end_of_text(make):
    tokeniser = make(CHATML.replace("<|stop|>", "<|pieces|>"))
    learnt = [re.findall("«(.*?)»", each) for each in examples(tokeniser, chat(TURNS))]
    assert learnt == [[f"Due?{END}"], [f"Yes.{END}"]]


def test_a_template_gets_a_fixed_date(make):
    dated = "{% if strftime_now is defined %}{{ strftime_now('%d %b %Y') }}{% endif %}" + CHATML
    assert examples(make(dated), chat(TURNS))[0].startswith("01 Jan 2025<|start|>")


def test_an_answer_of_weight_zero_is_read_but_not_learnt(make):
    wrong = {"role": "assistant", "content": "Never.", "weight": 0}
    (example,) = examples(make(CHATML), chat([TURNS[1], wrong, *TURNS[3:]]))
    assert "Never." in example and re.findall("«(.*?)»", example) == ["Yes.<|stop|>"]


@pytest.mark.parametrize("template", [RICH, None])
def test_tool_calls_are_learnt_and_their_replies_are_not(make, template):
    document = chat([TURNS[1], CALLING, ("tool", "9 June"), TURNS[4]], tools=[{"name": "find"}])
    (example,) = examples(make(template), document)
    call, answer = re.findall("« ?(.*?)<", example)
    assert (json.loads(call), answer) == (CALL, "Yes.")
    assert "9 June" in example and '"function": {"name": "find"}' in example


def test_reasoning_is_learnt_even_if_the_template_drops_it(make):
    thinking = {"role": "assistant", "content": "No.", "reasoning_content": "Hm"}
    document = chat([TURNS[1], thinking, *TURNS[3:]])
    first, second = examples(make(RICH), document)
    assert first.endswith("«[Hm]No.<|stop|>»\n")
    assert "assistant\nNo.<|stop|>" in second and second.count("«") == 1


THINKING = {"role": "assistant", "content": "No.", "reasoning_content": "Hm"}
IN_PARTS = CHATML.replace(
    "{{ m.content }}",
    "{% if m.content is string %}{{ m.content }}{% else %}{% for part in m.content %}"
    "{{ '(' + part.thinking + ')' if part.type == 'thinking' else part.text }}"
    "{% endfor %}{% endif %}",
)


@pytest.mark.parametrize("answer", [THINKING, ("assistant", "<think>Hm</think>No.")])
def test_reasoning_goes_to_a_template_that_takes_it_as_a_part(make, answer):
    tokeniser, document = make(IN_PARTS), chat([TURNS[1], answer])
    assert examples(tokeniser, document)[0].endswith("«(Hm)No.<|stop|>»\n")
    assert tokeniser.left_out_of(document) is None


def test_reasoning_that_a_template_has_no_place_for_is_left_out_and_named(make):
    tokeniser, document = make(CHATML), chat([TURNS[1], THINKING])
    assert examples(tokeniser, document)[0].endswith("assistant\n«No.<|stop|>»\n")
    assert "has reasoning" in tokeniser.left_out_of(document)
    written = chat([TURNS[1], ("assistant", "<think>Hm</think>No.")])
    assert examples(tokeniser, written)[0].endswith("«<think>Hm</think>No.<|stop|>»\n")
    assert "«<think>" in examples(make(None), document)[0].replace("« ", "«")


def test_documents_go_to_the_template_or_else_before_their_question(make):
    document = chat(TURNS[1:3], documents=[{"title": "Lease", "text": "Rent is due monthly."}])
    takes = "{% for d in documents or [] %}[{{ d.title }}: {{ d.text }}]{% endfor %}" + CHATML
    (example,) = examples(make(takes), document)
    assert example.startswith("[Lease: Rent is due monthly.]<|start|>user\nDue?")
    (example,) = examples(make(CHATML), document)
    assert example.startswith("<|start|>user\nLease\nRent is due monthly.\n\nDue?")


def test_each_part_of_a_long_chat_keeps_its_documents(make):
    document = chat(TURNS[1:] * 3, context="Rent is due monthly.")
    parts = examples(make(CHATML), document, 100)
    assert len(parts) > 1 and all(part.count("Rent is due monthly.") == 1 for part in parts)


def test_a_rows_switch_for_thinking_reaches_the_template(make):
    template = "{{ 'Be quick.' if enable_thinking is false }}" + CHATML
    off = chat(TURNS[1:3], chat_template_kwargs={"enable_thinking": False})
    assert examples(make(template), off)[0].startswith("Be quick.")
    assert "Be quick." not in examples(make(template), chat(TURNS[1:3]))[0]


def test_a_template_without_a_system_role_has_it_before_the_question(make):
    template = CHATML.replace("m.content == 'Objection'", "m.role == 'system'")
    assert examples(make(template), chat(TURNS))[0].startswith("<|start|>user\nBe brief.\n\nDue?")


@pytest.mark.parametrize(
    ("document", "reason"),
    [
        (chat([("user", "Objection"), TURNS[4]]), "refused by the model's chat template; it says"),
        (chat([("user", "a<|stop|>"), TURNS[4]]), "control token <|stop|>"),
        (chat([TURNS[1], CALLING]), "leaves out"),
        (chat(TURNS, tools=[{"name": "find"}]), "leaves out"),
        (chat([TURNS[4], TURNS[4]]), "no prompt"),
        (Text("<|start|>user\nDue?<|stop|>"), "control token <|start|>"),
        (Text(f"a {END} b"), f"control token {END}"),
    ],
)
def test_what_cannot_be_learnt_rightly_is_named(make, document, reason):
    with pytest.raises(Unusable, match=re.escape(reason)):
        make(CHATML, special=False).lay_out(document, 512)


def test_a_long_chat_is_cut_before_a_question_and_keeps_its_system_message(make):
    turns = [
        TURNS[0],
        *((role, f"{role[0]}{n}") for n in range(9) for role in ("user", "assistant")),
    ]
    parts = examples(make(CHATML), chat(turns), 80)
    assert len(parts) == 5
    assert all(p.startswith("<|start|>system\nBe brief.<|stop|>\n<|start|>user") for p in parts)
    found = re.findall(r"u(\d)<\|stop\|>\n<\|start\|>assistant\n«a(\d)", "".join(parts))
    assert found == [(str(n), str(n)) for n in range(9)]


def test_the_length_that_a_skipped_chat_names_is_enough_for_all_of_it(make):
    tokeniser = make(CHATML)
    document = chat([("user", "a" * 100), TURNS[4], ("user", "b" * 200), TURNS[4]])
    with pytest.raises(Unusable, match="sequence_length raised to 256"):
        tokeniser.lay_out(document, 64)
    assert len(tokeniser.lay_out(document, 256)) == 2


def test_chats_are_packed_whole_and_without_waste(make):
    tokeniser, draw = make(CHATML), random.Random(0)
    pairs = [("q" * draw.randint(5, 150), "a" * draw.randint(5, 150)) for _ in range(400)]
    documents = [chat([("user", question), ("assistant", answer)]) for question, answer in pairs]
    rows = packed(tokeniser, documents, 512)
    whole = r"<\|start\|>user\n(q+)<\|stop\|>\n<\|start\|>assistant\n«(a+)<\|stop\|>»\n"
    found = [pair for row in rows for pair in re.findall(whole, shown(tokeniser, row))]
    assert sorted(found) == sorted(pairs)
    assert (rows == tokeniser.end_of_text | NO_LOSS).mean() < 0.035  # in arrival order, a fifth


@pytest.mark.parametrize("template", [None, CHATML, "{{ bos_token }}" + CHATML])
def test_every_sequence_opens_with_one_start_token_that_is_never_predicted(make, template):
    tokeniser = make(template, start=True)
    notes = [f"Note {n}." * (n % 17 + 1) for n in range(90)]
    documents = [*map(Text, notes), Text(f"{START}Framed.{END}"), chat(TURNS[3:])]
    rows = [shown(tokeniser, row) for row in packed(tokeniser, documents, 40)]
    assert all(row.startswith(START) and not row.startswith(START * 2) for row in rows)
    learnt = "".join(re.findall("«(.*?)»", "".join(rows[:-1])))
    assert learnt == END.join([*notes, "Framed.", ""])


def test_the_ids_are_those_of_the_stock_tokenizer_where_it_rebuilds_the_file(make, tmp_path):
    """SmolLM2's file cuts digits apart, and the class that its config names does not."""
    make(tokenizer_class="GPT2Tokenizer")
    file = json.loads((tmp_path / "tokenizer.json").read_text())
    digits = {"type": "Digits", "individual_digits": True}
    file["pre_tokenizer"] = {"type": "Sequence", "pretokenizers": [digits, file["pre_tokenizer"]]}
    file["model"]["vocab"]["12"], file["model"]["merges"] = 256, [["1", "2"]]
    file["added_tokens"], file["truncation"] = [], None
    (tmp_path / "tokenizer.json").write_text(json.dumps(file))
    (tokens,) = Tokeniser(tmp_path).encode_all(["s. 12"], 1)
    assert tokens[:-1].tolist() == AutoTokenizer.from_pretrained(tmp_path).encode("s. 12")
    assert tokens[:-1].tolist() != Tokenizer.from_str(json.dumps(file)).encode("s. 12").ids


def test_a_tokenizer_larger_than_the_embedding_is_refused_if_those_tokens_can_occur(make, tmp_path):
    (tmp_path / "config.json").write_text('{"vocab_size": 258}')
    assert make().end_of_text == 256
    for settings in ({"special": False}, {"template": CHATML}):
        with pytest.raises(UserError, match=r"larger than the model's embedding.*<\|stop\|>"):
            make(**settings)


@pytest.mark.parametrize("end", [END, "<|stop|>", f" <|stop|>\n{END}"])
def test_an_end_token_after_an_answer_changes_nothing(make, end):
    tokeniser = make(CHATML, start=True)
    marked = from_fields({"prompt": f"{START}Sure?", "completion": f"Yes.{end}"})
    plain = from_fields({"prompt": "Sure?", "completion": "Yes."})
    assert examples(tokeniser, marked) == examples(tokeniser, plain)
    with pytest.raises(Unusable, match="no text"):
        tokeniser.lay_out(from_fields({"prompt": "Sure?", "completion": end}), 512)

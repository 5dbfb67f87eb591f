"""Data and models that a program holds in memory."""

import datetime

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from transformers import AutoModelForCausalLM, AutoTokenizer

import splitlap
from splitlap.lab.given import write_data, write_model
from splitlap.learning.builtin import write_builtin_model
from splitlap.records.folder import read_documents
from splitlap.records.report import Report

NOTES = ["The tenant paid late.", "The landlord gave notice."]
CHAT = {"messages": [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "Hello"}]}


def documents(folder):
    report = Report()
    found = list(read_documents(folder, report, lambda document: document))
    assert not report.skipped
    return found


def test_texts_records_and_parquet_are_read_alike(tmp_path):
    rows = [{"text": note, "id": np.int64(7), "day": datetime.date(2020, 1, 2)} for note in NOTES]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), tmp_path / "notes.parquet")
    expected = documents(write_data(iter(NOTES), tmp_path))
    assert [each.text for each in expected] == NOTES
    assert documents(write_data(rows, tmp_path)) == expected
    assert documents(tmp_path / "notes.parquet") == expected

    pyarrow.parquet.write_table(pyarrow.Table.from_pylist([CHAT]), tmp_path / "chats.parquet")
    assert documents(tmp_path / "chats.parquet") == documents(write_data([CHAT], tmp_path))


@pytest.mark.parametrize("is_parquet", [False, True])
def test_bytes_are_read_as_their_text_or_skipped(tmp_path, is_parquet):
    rows = [
        {"text": each} for each in ("Müller paid.".encode(), b"\x89PNG", "Paid".encode("utf-16le"))
    ]
    if is_parquet:
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), tmp_path / "notes.parquet")
    folder, report = tmp_path if is_parquet else write_data(rows, tmp_path), Report()
    assert [*read_documents(folder, report, lambda each: each.text)] == ["Müller paid."]
    assert [each.count for own in report.skipped.values() for each in own.values()] == [2]


def test_a_mapping_is_by_office_and_other_data_gets_another_folder(tmp_path):
    folder = write_data({"north": NOTES[:1], "south": NOTES[1:]}, tmp_path)
    assert [each.text for each in documents(folder / "south")] == NOTES[1:]
    assert write_data({"north": NOTES[:1], "south": NOTES[1:]}, tmp_path) == folder
    assert write_data({"north": NOTES[1:], "south": NOTES[:1]}, tmp_path) != folder


@pytest.mark.parametrize(
    ("given", "cure"),
    [
        ({"data": {"train": NOTES, "test": NOTES}}, "one split"),
        ({"data": {"text": NOTES}}, "list of records"),
        ({"data": {"../up": NOTES}}, "cannot name an office"),
        ({"data": "notes.txt"}, "local.data"),
        ({"data": [NOTES[0], object()]}, "record 1"),
        ({"data": NOTES}, "names no model"),
        ({"model": object()}, "its tokenizer"),
        ({"settings": {"train.optimizer": dict}}, "entry point"),
    ],
)
def test_what_cannot_be_used_is_refused_with_the_cure(given, cure, tmp_path):
    with pytest.raises(splitlap.UserError, match=cure):
        splitlap.run(None, tmp_path, **given)


def test_a_tokenizer_that_has_been_used_gives_the_same_folder(tmp_path):
    write_builtin_model(tmp_path / "base", layers=2, width=32)
    model = AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    tokenizer = AutoTokenizer.from_pretrained(tmp_path / "base")
    tokenizer.pad_token = tokenizer.eos_token
    folder = write_model(model, tokenizer, tmp_path)
    tokenizer(NOTES, truncation=True, padding=True, max_length=8)
    assert write_model(model, tokenizer, tmp_path) == folder

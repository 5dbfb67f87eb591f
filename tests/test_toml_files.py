"""A file that a person wrote is refused with its real cause, and with the way to mend it."""

import pytest

from splitlap.client.policy import load_policy
from splitlap.errors import UserError
from splitlap.job import load_job
from splitlap.lab.faults.plan import load_fault_plan

NAMED = 'model.name = "any"\n'


@pytest.mark.parametrize("load", [load_job, load_policy, load_fault_plan])
@pytest.mark.parametrize(
    ("data", "words"),
    [
        ("# one\r\nseed\u00a0= 1".encode(), r"line 2.*no-break space \(U\+00A0\)"),
        ("seed = \u201cone\u201d".encode(), "left double quotation mark"),
        ("\n# caf\u00e9".encode("cp1252"), "not UTF-8, at line 2"),
        (b"seed = ", "not valid TOML"),
    ],
)
def test_the_cause_is_named(tmp_path, load, data, words):
    (path := tmp_path / "file.toml").write_bytes(data)
    with pytest.raises(UserError, match=words):
        load(path)


@pytest.mark.parametrize(
    ("load", "text", "words"),
    [
        (load_job, NAMED + 'train.mode = "ASYNC"', '"async", "sync"'),
        (load_job, NAMED + 'train.schedule = "Cosine"', '"constant", "cosine", "linear"'),
        (load_job, NAMED + 'model.client_layers = "all"', '"auto"'),
        (load_fault_plan, '[[fault]]\nkind = "crash"', '"kill"'),
    ],
)
def test_a_wrong_word_is_refused_with_the_right_ones(tmp_path, load, text, words):
    (path := tmp_path / "file.toml").write_text(text, "utf-8")
    with pytest.raises(UserError, match=words):
        load(path)

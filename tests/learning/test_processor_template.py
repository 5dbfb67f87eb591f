"""A model whose only chat template is in chat_template.json."""

import json
from types import SimpleNamespace

import pytest
from tiny_models import job_for, write_model
from transformers import AutoTokenizer

from splitlap.client.preparation import text_model
from splitlap.learning.export import export
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import fingerprint, is_model, shared_files
from splitlap.learning.start import job_fingerprint
from splitlap.learning.tokenizer import PLAIN_TEMPLATE, ModelTokenizer, is_assistant

OWN = "{% for m in messages %}[{{ m.role }}]{{ m.content }}{{ eos_token }}{% endfor %}"


@pytest.fixture
def base(tmp_path):
    return write_model(tmp_path / "base", "llama")


def give_template(base):
    (file := base / "chat_template.json").write_text(json.dumps({"chat_template": OWN}))
    return file


def test_it_is_taught_in_its_own_layout(base):
    file = give_template(base)
    assert ModelTokenizer(base).template == OWN
    assert is_assistant(base) and file in shared_files(base)


def test_the_tokenizers_template_comes_first_and_the_fingerprint_stays(base):
    (base / "chat_template.jinja").write_text(first := OWN.replace("[", "("))
    before = fingerprint(base)
    give_template(base)
    assert (ModelTokenizer(base).template, fingerprint(base)) == (first, before)


def test_each_job_is_exported_with_the_template_that_it_was_taught(base, tmp_path):
    older, job, out = fingerprint(base), job_for(base), tmp_path / "out"
    give_template(base)
    for digest, template in (older, PLAIN_TEMPLATE), (fingerprint(base), OWN):
        assert is_model(digest, base)
        export(base, job, *initial_weights(base, job), out, trained_on=digest)
        assert AutoTokenizer.from_pretrained(out).chat_template == template
        assert job_fingerprint(job_for(base, start_from=str(out)), base) == digest


def test_an_office_lays_out_text_as_its_job_began(base, tmp_path):
    older, options = fingerprint(base), SimpleNamespace(folder=tmp_path / "state")
    give_template(base)
    for digest, template in [(older, PLAIN_TEMPLATE), (fingerprint(base), OWN)] * 2:
        words = text_model(options, SimpleNamespace(model=digest, job=job_for(base)), base)
        assert ModelTokenizer(words).template == template

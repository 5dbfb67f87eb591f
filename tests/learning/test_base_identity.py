"""Every node trains on, and every export names, the very base model that the job began with."""

import asyncio
import hashlib
import json
import os
import shutil
from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import replace
from tiny_models import job_for, moved_weights, write_model
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.errors import RunError, UserError
from splitlap.lab import given
from splitlap.learning import model_files
from splitlap.learning.base import Base
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.export import export
from splitlap.learning.model_files import ADAPTER_FILES, TEXT_FILES, fingerprint, has_digest
from splitlap.server.lanes import Lanes
from splitlap.server.model_check import check_job
from splitlap.server.worker import Item, Sizes, Task


@pytest.fixture
def base(tmp_path):
    return write_model(tmp_path / "base", "llama")


def test_one_damaged_weight_between_the_samples_is_found(base, monkeypatch):
    monkeypatch.setattr(model_files, "SAMPLES", 1)  # as sparse as in a large model
    known, weights = fingerprint(base), base / "model.safetensors"
    assert has_digest(known, base)
    content = bytearray(weights.read_bytes())
    content[len(content) // 2] ^= 1
    weights.write_bytes(content)
    assert not has_digest(known, base)


def test_a_job_of_the_first_release_knows_its_model(base):
    texts = [x.encode() + (base / x).read_bytes() for x in TEXT_FILES if (base / x).exists()]
    weights = (base / "model.safetensors").read_bytes()  # so small that the sample is all of it
    assert has_digest(
        hashlib.sha256(b"".join([*texts, b"%d" % len(weights), weights])).hexdigest(), base
    )


@pytest.mark.parametrize("merged", [False, True])
def test_an_adapter_beside_the_base_is_refused_by_name(base, tmp_path, merged):
    job = job_for(base)
    weights = moved_weights(base, job)
    export(base, job, *weights, tmp_path / "adapter")
    for name in ADAPTER_FILES:
        shutil.copy(tmp_path / "adapter" / name, base)
    with pytest.raises(UserError, match="an adapter beside the model"):
        check_job(base, job)
    with pytest.raises(UserError, match="an adapter beside the model"):
        export(base, job, *weights, tmp_path / "out", merged)


@pytest.mark.parametrize(
    ("name", "revision", "kept"),
    [("/old/base", None, False), ("our-base", None, False), ("org/base", "abc123", True)],
)
def test_an_adapter_names_a_place_that_has_its_base(base, tmp_path, name, revision, kept):
    job = job_for(base, revision=revision)
    job = replace(job, model=replace(job.model, name=name))
    export(base, job, *moved_weights(base, job), tmp_path / "out")
    config = json.loads((tmp_path / "out/adapter_config.json").read_text())
    assert config["base_model_name_or_path"] == (name if kept else str(base))


def test_an_adapter_with_its_own_base_outlives_the_folder_that_it_came_from(base, tmp_path):
    job, out = job_for(base), tmp_path / "out"
    weights, known = moved_weights(base, job), fingerprint(base)
    export(base, job, *weights, out, with_base=True)
    shutil.rmtree(base)
    assert AutoModelForCausalLM.from_pretrained(out).active_adapters()
    export(out / "base-model", job, *weights, out, merged=True)
    assert has_digest(known, out / "base-model")


def test_a_given_model_is_also_in_the_words_of_transformers_4(tmp_path):
    rope = {"rope_type": "default", "rope_theta": 7.0}
    base = write_model(tmp_path / "base", "llama", rope_parameters=rope)
    held = AutoModelForCausalLM.from_pretrained(base), AutoTokenizer.from_pretrained(base)
    copy = given.write_model(*held, tmp_path / "run")
    assert json.loads((copy / "config.json").read_text())["rope_theta"] == 7


def overwrite(base):
    with (base / "model.safetensors").open("r+b") as file:
        file.seek(start := 8 + int.from_bytes(file.read(8), "little"))
        file.write(bytes((base / "model.safetensors").stat().st_size - start))


def replace_by_rename(base):
    shutil.copyfile(base / "model.safetensors", base / "new")
    (base / "new").replace(base / "model.safetensors")
    overwrite(base)


@pytest.mark.parametrize("change", [overwrite, replace_by_rename, shutil.rmtree])
def test_no_pass_of_a_server_counts_once_its_base_is_written(base, change):
    job, lanes = job_for(base), Lanes("cpu", 1)
    os.utime(base / "model.safetensors", (0, 0))  # a write in the same tick would keep the time
    sizes, weights = Sizes(job, Base(base, job).width, "cpu"), moved_weights(base, job)[1]
    (payload,) = sizes.held_out_codec.encode(1, torch.randn(sizes.shape))

    async def one_pass():
        await lanes.load(base, job, sizes)
        return (await lanes.run(Task("held out", [Item(payload)]), weights)).outcomes

    asyncio.run(one_pass())
    change(base)
    if change is shutil.rmtree:  # what is mapped stays as it was
        assert asyncio.run(one_pass())[0].payload
    else:
        with pytest.raises(RunError, match="was written while"):
            asyncio.run(one_pass())


def test_no_pass_of_an_office_counts_once_its_base_is_written(base):
    job, ids = job_for(base), torch.arange(job_for(base).train.sequence_length)[None]
    os.utime(base / "model.safetensors", (0, 0))
    block, (weights, _) = ClientBlock(base, job), moved_weights(base, job)
    output, tape = block.forward(weights, ids)
    overwrite(base)
    for work, words in [
        (block.backward, (tape, output)),
        (block.forward, (weights, ids)),
        (block.run, (weights, ids)),
    ]:
        with pytest.raises(RunError, match="was written while"):
            work(*words)


def test_a_file_is_read_once_unless_it_is_written_or_long_unread(tmp_path, monkeypatch):
    weights, reads, read = tmp_path / "model.safetensors", [], hashlib.file_digest
    weights.write_bytes(b"the first")
    monkeypatch.setattr(hashlib, "file_digest", lambda *given: reads.append(1) or read(*given))
    written = weights.stat()

    def fingerprint_after(seconds):
        clock = SimpleNamespace(time=lambda: written.st_ctime + seconds)
        monkeypatch.setattr(model_files, "time", clock)
        return model_files.fingerprint(tmp_path)

    first = fingerprint_after(0)  # another write could yet get the same stamp
    assert [fingerprint_after(10), fingerprint_after(20), len(reads)] == [first, first, 2]
    assert [fingerprint_after(1000), len(reads)] == [first, 3]
    while weights.stat().st_ctime_ns == written.st_ctime_ns:
        weights.write_bytes(b"the other")
    os.utime(weights, ns=(written.st_atime_ns, written.st_mtime_ns))
    assert fingerprint_after(1001) != first

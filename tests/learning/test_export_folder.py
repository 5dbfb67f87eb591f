"""An export removes only what an earlier one wrote, and only once it is on the disk itself."""

import json
import os
import shutil
from pathlib import Path

import pytest
from tiny_models import job_for, moved_weights, write_model

from splitlap.errors import UserError
from splitlap.learning.export import export
from splitlap.learning.export_folder import LIST_FILE, SCRATCH


@pytest.fixture(scope="module")
def base(tmp_path_factory):
    return write_model(tmp_path_factory.mktemp("base"), "llama")


def write(base, out, merged=False, rank=4):
    job = job_for(base, lora_rank=rank)
    export(base, job, *moved_weights(base, job), out, merged)


def contents(folder):
    return {x.relative_to(folder): x.read_bytes() for x in folder.rglob("*") if x.is_file()}


@pytest.mark.parametrize("earlier", [False, True])
@pytest.mark.parametrize(
    "name", ["config.json", "model.safetensors", "tokenizer.json", "training.json", "vocab.json"]
)
def test_a_users_file_in_the_way_is_refused_by_name(base, tmp_path, name, earlier):
    if earlier:
        write(base, tmp_path, merged=True)
    (tmp_path / name).write_text('{"port": 8080}')
    before = contents(tmp_path)
    with pytest.raises(UserError, match=f"{name} is not from an export"):
        write(base, tmp_path)
    assert contents(tmp_path) == before


def test_another_model_is_not_taken_for_an_export(base, tmp_path):
    shutil.copytree(base, tmp_path, dirs_exist_ok=True)
    with pytest.raises(UserError, match="not from an export"):
        write(base, tmp_path, merged=True)
    assert contents(tmp_path) == contents(base)


def test_other_files_stay_and_an_earlier_exports_go(base, tmp_path):
    out, mine = tmp_path / "out", {"model-q1.safetensors", "model.safetensors.bak"}
    write(base, out, merged=True)
    for name in mine:
        (out / name).touch()
    (out / f"{SCRATCH}killed").mkdir()
    write(base, out)
    write(base, tmp_path / "fresh")
    assert set(os.listdir(out)) == mine | set(os.listdir(tmp_path / "fresh"))


def test_a_list_cannot_name_a_file_outside_its_folder(base, tmp_path):
    write(base, out := tmp_path / "out")
    listing = json.loads((out / LIST_FILE).read_text())
    shutil.copy(out / listing[0][0], tmp_path / "mine")
    (out / LIST_FILE).write_text(json.dumps([*listing, ["../mine", listing[0][1]]]))
    write(base, out)
    assert (tmp_path / "mine").exists()


@pytest.mark.parametrize("merged", [False, True])
def test_an_export_of_the_first_release_is_set_aside(base, tmp_path, merged):
    write(base, tmp_path, merged, rank=2)
    for name in (LIST_FILE, "README.md", "training.json"):
        (tmp_path / name).unlink()
    before = contents(tmp_path)
    write(base, tmp_path)
    (aside,) = tmp_path.glob("earlier-export-*")
    assert contents(aside) == before


def test_nothing_old_goes_until_all_that_is_new_is_synced(base, tmp_path, monkeypatch):
    write(base, tmp_path, merged=True)
    old, synced, fsync = contents(tmp_path).keys() - {Path(LIST_FILE)}, set(), os.fsync
    inodes = {name: (tmp_path / name).stat().st_ino for name in old}

    def note(descriptor):
        if all((tmp_path / x).exists() and (tmp_path / x).stat().st_ino == inodes[x] for x in old):
            synced.add(os.fstat(descriptor).st_ino)
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", note)
    write(base, tmp_path)
    assert {x.stat().st_ino for x in tmp_path.iterdir() if x.name != LIST_FILE} <= synced


@pytest.mark.parametrize("moves", [1, 3, 7])
def test_an_export_that_was_cut_short_does_not_load_and_can_be_made_again(
    base, tmp_path, monkeypatch, moves
):
    write(base, tmp_path, rank=2)
    replace, left = os.replace, iter(range(moves))

    def move(*paths):
        if next(left, None) is None:
            raise KeyboardInterrupt
        replace(*paths)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(os, "replace", move)
        write(base, tmp_path)
    assert not (tmp_path / "adapter_config.json").exists()
    write(base, tmp_path)
    assert json.loads((tmp_path / "adapter_config.json").read_text())["r"] == 4


def test_a_full_disk_is_a_message_and_spares_the_earlier_export(base, tmp_path, monkeypatch):
    write(base, tmp_path)
    before = contents(tmp_path)

    def save(tokenizer, folder, **_):
        tokenizer.stock.backend_tokenizer.save("/dev/full")

    monkeypatch.setattr("splitlap.learning.tokenizer.ModelTokenizer.save", save)
    with pytest.raises(UserError, match="No space left"):
        write(base, tmp_path, merged=True)
    assert contents(tmp_path) == before

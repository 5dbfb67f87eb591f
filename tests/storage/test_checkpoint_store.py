import contextlib
import errno
import hashlib
import itertools
import json
import os
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitlap.errors import UserError
from splitlap.protocol.lifecycle.retention import Holding
from splitlap.protocol.lifecycle.state import Commit, Kept
from splitlap.storage.checkpoints import MANIFEST, BadCopy, CheckpointStore, Reference, seal, verify
from splitlap.storage.files import write_file
from splitlap.storage.room import Room

CONTENT = {"server.safetensors": bytes(range(256)) * 40, "ledger.json": b"{}", "empty": b""}
REFERENCE, FILES = seal(7, 2, CONTENT)


@pytest.fixture
def store(tmp_path):
    return CheckpointStore(tmp_path / "checkpoints")


def with_manifest(manifest: bytes):
    """A checkpoint whose digest is right, so that the manifest itself is parsed."""
    return Reference(7, 2, hashlib.sha256(manifest).hexdigest()), {**CONTENT, MANIFEST: manifest}


def with_fields(**fields):
    return with_manifest(json.dumps(json.loads(FILES[MANIFEST]) | fields).encode())


def test_a_copy_comes_back_whole_and_is_private(store):
    assert not store.has(REFERENCE)
    store.write(REFERENCE, FILES)
    store.write(REFERENCE, FILES)
    assert store.read(REFERENCE) == FILES
    assert not any(path.stat().st_mode & 0o077 for path in [store.folder, *store.folder.rglob("*")])


def test_format_1_stays_readable():
    manifest = (
        b'{"format":1,"number":7,"generation":2,"files":{"empty":{"size":0,"sha256":'
        b'"e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"}}}'
    )
    verify(with_manifest(manifest)[0], {"empty": b"", MANIFEST: manifest})
    reference, files = seal(7, 2, {"empty": b""})
    assert files[MANIFEST] == manifest.replace(b'"format":1', b'"format":3')
    assert CheckpointStore(Path()).path(reference).name == f"00000007-2-{reference.digest[:16]}"


@pytest.mark.parametrize("name", ["server.safetensors", MANIFEST])
@pytest.mark.parametrize(
    "damage",
    [
        Path.unlink,
        lambda path: os.truncate(path, 20),
        lambda path: os.truncate(path, 1 << 36),
        lambda path: path.write_bytes(path.read_bytes().replace(b"1", b"9", 1)),
    ],
    ids=["lost", "cut", "huge", "one byte"],
)
def test_damage_is_detected_and_repaired(store, name, damage):
    store.write(REFERENCE, FILES)
    damage(store.path(REFERENCE) / name)
    with pytest.raises(BadCopy):
        store.read(REFERENCE)
    store.write(REFERENCE, FILES)
    assert store.read(REFERENCE) == FILES


@pytest.mark.parametrize(
    "checkpoint",
    [
        (REFERENCE, FILES | {"ledger.json": b"[]"}),
        (REFERENCE, FILES | {"unlisted": b""}),
        (REFERENCE, CONTENT),
        (Reference(8, 2, REFERENCE.digest), FILES),
        seal(7, 2, {"../outside": b""}),
        seal(7, 2, {"line\n": b""}),
        with_manifest(b'{"a":' + b"[" * 100_000),
    ],
)
def test_wrong_files_are_never_written(store, tmp_path, checkpoint):
    with pytest.raises(BadCopy):
        store.write(*checkpoint)
    assert not list(tmp_path.iterdir())


def test_a_newer_format_asks_for_an_upgrade():
    with pytest.raises(UserError, match=r"format 4.*Upgrade"):
        verify(*with_fields(format=4, files="anything"))


json_values = st.recursive(
    st.none() | st.integers() | st.floats() | st.text(),
    lambda inner: (
        st.lists(inner) | st.dictionaries(st.sampled_from(["size", "sha256", "empty", ".."]), inner)
    ),
    max_leaves=8,
)


@pytest.mark.timeout(90)
@pytest.mark.usefixtures("memory_cap")
@given(st.sampled_from(["format", "number", "generation", "files"]), json_values)
def test_any_other_field_value_is_refused(field, value):
    if value != json.loads(FILES[MANIFEST])[field] and (field, value) != ("format", 1):
        with pytest.raises((BadCopy, UserError)):
            verify(*with_fields(**{field: value}))


@pytest.mark.timeout(90)
@pytest.mark.usefixtures("memory_cap")
@given(st.integers(0, len(FILES[MANIFEST])), st.integers(0, 8), st.binary(max_size=8))
def test_a_spliced_manifest_is_refused_or_means_the_same(start, length, patch):
    manifest = FILES[MANIFEST][:start] + patch + FILES[MANIFEST][start + length :]
    with contextlib.suppress(BadCopy, UserError):
        verify(*with_manifest(manifest))
        assert json.loads(manifest) | {"format": 3} == json.loads(FILES[MANIFEST])


def test_a_full_disk_leaves_nothing_and_harms_nothing(store, tmp_path, disk_full_at):
    store.write(REFERENCE, FILES)
    write_file(tmp_path / "file", b"old")
    before = set(tmp_path.rglob("*"))
    with disk_full_at(1000):
        with pytest.raises(OSError):
            store.write(*seal(8, 2, CONTENT))
        with pytest.raises(OSError):
            write_file(tmp_path / "file", bytes(2000))
    assert set(tmp_path.rglob("*")) == before
    assert store.has(REFERENCE)
    assert (tmp_path / "file").read_bytes() == b"old"


def test_every_file_and_folder_is_synced_and_the_name_last(store, tmp_path, monkeypatch):
    synced = []
    published = store.path(REFERENCE).exists
    monkeypatch.setattr(
        os, "fsync", lambda file: synced.append((os.fstat(file).st_ino, published()))
    )
    store.write(REFERENCE, FILES)
    before_the_name = [tmp_path, store.path(REFERENCE), *store.path(REFERENCE).iterdir()]
    assert {(path.stat().st_ino, False) for path in before_the_name} <= set(synced)
    assert synced[-1] == (store.folder.stat().st_ino, True)


def test_after_any_failed_sync_no_copy_counts_and_the_next_write_syncs_all(tmp_path, monkeypatch):
    def fsync(file):
        synced.append(os.readlink(f"/proc/self/fd/{file}"))
        if len(synced) == failing:
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(os, "fsync", fsync)
    for failing in itertools.count(1):
        (folder := tmp_path / str(failing)).mkdir()
        store, synced = CheckpointStore(folder / "checkpoints"), []
        with contextlib.suppress(OSError):
            store.write(REFERENCE, FILES)
            assert len(synced) == failing - 1 > len(FILES)
            break
        assert not store.names()
        store.write(REFERENCE, FILES)
        del synced[failing - 1]
        assert {str(folder), str(store.folder)} <= set(synced) and store.has(REFERENCE)


def test_pruning_spares_the_kept_and_what_may_yet_commit(store):
    copies = {key: seal(*key, CONTENT) for key in [(1, 1), (2, 1), (3, 1), (3, 2), (3, 3), (4, 2)]}
    for copy in copies.values():
        store.write(*copy)
    store.prune(Holding(Commit()))
    store.prune(Holding(Commit(checkpoints=(Kept(copies[2, 1][0], ()), Kept(copies[3, 2][0], ())))))
    left = {key for key, (reference, _) in copies.items() if store.has(reference)}
    assert left == {(2, 1), (3, 2), (3, 3), (4, 2)}


def test_the_draft_of_a_crashed_write_is_cleared(store):
    write_file(store.folder / ".draft-crashed" / "server.safetensors", b"half")
    store.write(REFERENCE, FILES)
    assert list(store.folder.iterdir()) == [store.path(REFERENCE)]


@pytest.mark.parametrize("size", [100, 4096, 3 * 4096 + 5])
@pytest.mark.parametrize("is_aligned", [True, False])
def test_a_file_from_the_room_is_stored_whole_whether_or_not_it_can_bypass_the_cache(
    tmp_path, size, is_aligned
):
    room, store = Room(tmp_path), CheckpointStore(tmp_path / "checkpoints")
    room.limit = 2**20
    (buffer := room.allocate(size)).write(os.urandom(size))
    reference, files = seal(1, 1, {"weights.safetensors": buffer.getvalue()[not is_aligned :]})
    store.write(reference, files)
    assert store.read(reference) == files

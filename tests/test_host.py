"""What every system's package in `host` must do. `make test-windows` runs this there too."""

import os
import subprocess
import sys
import threading
import time

import psutil
import pytest

from splitlap import host
from splitlap.errors import UserError
from splitlap.storage.files import make_folder, write_file
from splitlap.storage.folder import occupy

CHILD = """
import sys, time
from splitlap import host
assert host.end_with(int(sys.argv[1]))
print(flush=True)
time.sleep(600)
"""
PARENT = f"""
import os, subprocess, sys, time
child = subprocess.Popen([sys.executable, "-c", {CHILD!r}, str(os.getpid())], stdout=-1)
child.stdout.readline()
print(child.pid, flush=True)
time.sleep(600)
"""
WITH_SCRATCH = """
import pathlib, time
from splitlap import host
with host.scratch() as scratch:
    pathlib.Path(scratch.folder, "raw").write_bytes(b"privileged")
    print(scratch.folder, flush=True)
    time.sleep(600)
"""


def first_line_before_a_kill(code):
    with subprocess.Popen([sys.executable, "-c", code], stdout=subprocess.PIPE) as process:
        line = process.stdout.readline().decode().strip()
        process.kill()
    return line


def until(condition):
    while not condition():
        time.sleep(0.05)


def others_may_read(path):
    if sys.platform != "win32":
        return bool(path.stat().st_mode & 0o077)
    import win32security

    found = win32security.GetFileSecurity(str(path), win32security.DACL_SECURITY_INFORMATION)
    rules = found.GetSecurityDescriptorDacl()
    named = (rules.GetAce(at)[-1] for at in range(rules.GetAceCount()))
    return "S-1-1-0" in map(win32security.ConvertSidToStringSid, named)  # everyone


def test_every_name_is_there():
    assert [name for name in host.__all__ if not hasattr(host, name)] == []


def test_what_an_office_writes_is_private_even_in_a_folder_that_is_not(tmp_path):
    (shared := tmp_path / "shared").mkdir()
    (shared / "usual").write_bytes(b"")
    write_file(shared / "key", b"one\ntwo")
    make_folder(shared / "snapshot")
    assert (shared / "key").read_bytes() == b"one\ntwo"
    assert not others_may_read(shared / "key") and not others_may_read(shared / "snapshot")
    assert others_may_read(shared / "usual")


def test_a_key_is_gone_once_it_has_been_read():
    with host.secret_file("key\n") as path, open(path, "rb") as file:
        assert file.read() == b"key\n"
    assert not os.path.exists(path)


def test_a_scratch_file_reads_at_any_place_and_leaves_nothing(tmp_path):
    with host.scratch_file(tmp_path) as file:
        file.write(b"0123\n\x1a456")
        file.flush()
        assert host.read_at(file, 4, 3) == b"3\n\x1a4"
        file.write(b"7")
        file.flush()
        assert host.read_at(file, 100, 7) == b"567"
    assert not os.listdir(tmp_path)


def test_a_folder_has_one_occupant_until_that_is_killed(tmp_path):
    code = "import sys, time, pathlib; from splitlap.storage.folder import occupy\n"
    code += "with occupy(pathlib.Path(sys.argv[1])): print(flush=True); time.sleep(600)"
    with subprocess.Popen([sys.executable, "-c", code, tmp_path], stdout=subprocess.PIPE) as first:
        first.stdout.readline()
        with pytest.raises(UserError, match="another node is running"), occupy(tmp_path):
            pass
        first.kill()
    with host.locked(tmp_path):
        assert (tmp_path / "pid").read_text() == f"{first.pid}\n"


def test_a_snapshot_that_is_in_use_can_be_replaced_and_stays_as_it_was(tmp_path):
    write_file(path := tmp_path / "tokens.bin", b"old")
    with path.open("rb") as file:
        content = host.contents(file)
    write_file(path, b"new")
    host.forget_pages(content)
    assert (content[:], path.read_bytes()) == (b"old", b"new")


def test_a_file_that_a_scanner_holds_for_a_moment_is_replaced(tmp_path):
    write_file(path := tmp_path / "credentials.json", b"old")
    threading.Timer(0.3, path.open("rb").close).start()
    write_file(path, b"new")
    assert path.read_bytes() == b"new"


def test_a_move_keeps_a_files_birth_and_changes_its_ctime(tmp_path):
    (first := tmp_path / "first").write_bytes(b"text")
    born, before = host.birth(str(first)), host.stat(first)
    time.sleep(0.05)
    after = host.stat(moved := first.rename(tmp_path / "moved"))
    assert host.birth(str(moved)) == born
    assert after.st_ctime_ns > before.st_ctime_ns and after.st_ctime > before.st_ctime
    assert (after.st_ino, after.st_size, after.st_mtime_ns) == (
        before.st_ino,
        4,
        before.st_mtime_ns,
    )
    with pytest.raises(FileNotFoundError):
        host.stat(first)


def test_a_second_name_follows_a_file_that_is_replaced(tmp_path):
    for text in b"one", b"three":
        write_file(tmp_path / "file", text)
        host.link_file(tmp_path / "view/file", tmp_path / "file")
        assert (tmp_path / "view/file").read_bytes() == text


def test_a_reader_ends_when_its_parent_is_killed():
    child = int(first_line_before_a_kill(PARENT))

    def has_ended():
        try:
            return psutil.Process(child).status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    until(has_ended)


def test_a_files_raw_copy_goes_when_its_reader_is_killed():
    folder = first_line_before_a_kill(WITH_SCRATCH)
    assert folder
    until(lambda: not os.path.exists(folder))


@pytest.mark.parametrize(
    ("code", "seconds", "output"),
    [
        ("import sys; sys.stdout.write(input().upper())", 200, b"GIVEN"),
        ("raise SystemExit(1)", 200, None),
        ("import time; time.sleep(600)", 0.5, None),
    ],
)
def test_a_program_gives_its_output_unless_it_fails_or_takes_too_long(code, seconds, output):
    with host.scratch() as scratch:
        assert scratch.run([sys.executable, "-c", code], {}, seconds, b"given\n") == output
    assert not os.path.exists(scratch.folder)

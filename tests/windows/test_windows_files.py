"""What only Windows does with an office's files. `test_windows_office.py` runs this in Wine."""

import sys
from contextlib import closing

import pytest

from splitlap.records.folder import read_documents
from splitlap.records.report import Report

pytestmark = pytest.mark.skipif(sys.platform != "win32", reason="runs inside Windows' Python")


def read(data, exclude=()):
    list(read_documents(data, report := Report(), bool, exclude=exclude, cores=1))
    return report


def write(data, *names):
    for name in names:
        (data / name).parent.mkdir(exist_ok=True)
        (data / name).write_text(f"The note {name} says that the lease has ended.")


def test_a_pattern_excludes_a_name_in_any_case(tmp_path):
    write(tmp_path, "Sealed/a.txt", "Smith/DRAFT.TXT", "Smith/kept.txt")
    (tmp_path / ".splitlapignore").write_text("SEALED/\n")
    assert [*read(tmp_path, ["smith/draft.*"]).read] == ["Smith/kept.txt"]


def test_a_file_that_word_has_open_is_read_and_one_that_is_locked_is_named(tmp_path):
    import win32con
    import win32file

    def opened(name, sharing):
        access, how = win32con.GENERIC_READ | win32con.GENERIC_WRITE, win32con.OPEN_EXISTING
        path = str(tmp_path / name)
        return closing(win32file.CreateFile(path, access, sharing, None, how, 0, None))

    write(tmp_path, "edited.txt", "~$edited.txt", "locked.txt")
    with opened("edited.txt", win32con.FILE_SHARE_READ), opened("locked.txt", 0):
        report = read(tmp_path)
    assert ([*report.read], [*report.skipped]) == (["edited.txt"], ["locked.txt"])

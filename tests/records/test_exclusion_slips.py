"""A slip in an exclusion is refused or obeyed, and never lets the file be read."""

import pytest

from splitlap.errors import UserError
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.folder import list_files, read_documents
from splitlap.records.report import Report


def listed(data, *patterns):
    return {name for name, _ in list_files(data, Report(), None, patterns)}


def touch(folder, *names):
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).touch()


@pytest.mark.parametrize(
    "pattern",
    ["A\\*", "A\\(b)", "A\\.b", "'A/'", '"A"/', "B/'A'", "\u2018A\u2019", "`A`", '"A",', "!'A'"],
)
def test_quotes_and_backslashes_are_refused(tmp_path, pattern):
    touch(tmp_path, "A/c")
    with pytest.raises(UserError, match="no quotes"):
        listed(tmp_path, pattern)


@pytest.mark.parametrize(
    ("pattern", "name"),
    [
        ("#12 Mill/", "#12 Mill/a"),
        ("\\!Mill/", "!Mill/a"),
        ("O'Neil's/", "O'Neil's/a"),
        ("'t Hooft", "'t Hooft"),
        ("[']A'", "'A'"),
        ("why[?]", "why?"),
        ("why\\?", "why?"),
        ("~\\$*", "~$old/a"),
        ("*\\.old", "A/a.old"),
        ("Mill\\ \\&\\ Co\\ \\(old\\)/", "Mill & Co (old)/a"),
    ],
)
def test_odd_names_can_be_excluded(tmp_path, pattern, name):
    touch(tmp_path, name, "kept")
    assert listed(tmp_path, pattern) == {"kept"}


@pytest.mark.parametrize("line", ["#12 Mill/", "#12 Mill/*.txt", "#12*", "!Mill/", "!Mill"])
def test_a_name_that_would_pass_for_a_comment_or_an_exception_is_refused(tmp_path, line):
    touch(tmp_path, "x/#12 Mill/a.txt", "x/!Mill/a.txt")
    (tmp_path / IGNORE_FILE).write_text("# [a comment\n#\n!*.txt")
    assert len(listed(tmp_path)) == 2
    (tmp_path / IGNORE_FILE).write_text(line)
    with pytest.raises(UserError, match="before its"):
        listed(tmp_path)


@pytest.mark.parametrize("pattern", [r"M*\*.txt", r"M\&Co\*", r"M&Co\#1", r"x/M&Co\[#]1"])
def test_a_backslash_that_stands_where_a_folder_ends_is_refused(tmp_path, pattern):
    touch(tmp_path, "x/M&Co/#1/a.txt", "x/M&Co/a.txt")
    with pytest.raises(UserError, match="with / between"):
        listed(tmp_path, pattern)


def test_an_option_that_would_pass_for_an_exception_is_refused(tmp_path):
    touch(tmp_path, "!Mill/a.txt")
    with pytest.raises(UserError, match="before its !"):
        listed(tmp_path, "!Mill/")


@pytest.mark.parametrize(
    "name", [".SplitlapIgnore", ".splitlapignore.TXT", "splitlapignore", ".splitlap-ignore"]
)
def test_a_misnamed_ignore_file_is_refused(tmp_path, name):
    touch(tmp_path, "a/b.txt", f"a/._{IGNORE_FILE}", f"a/{IGNORE_FILE}.swp", f"a/{IGNORE_FILE}~")
    assert listed(tmp_path) == {"a/b.txt"}
    touch(tmp_path, f"a/{name}")
    with pytest.raises(UserError, match="Rename it"):
        listed(tmp_path)


@pytest.mark.parametrize("pattern", ["SEALED/", "/z/share/SEALED/"])
@pytest.mark.parametrize("is_option", [False, True])
def test_no_link_reaches_what_is_excluded_in_a_linked_share(tmp_path, pattern, is_option):
    data, share = tmp_path / "data", tmp_path / "share"
    touch(tmp_path, "data/z/a", "share/b", "share/SEALED/mill/c")
    (data / "z/share").symlink_to(share)
    (share / "folder").symlink_to("SEALED/mill")
    (share / "file").symlink_to("SEALED/mill/c")
    (share / "loop").symlink_to(".")
    (data / "direct").symlink_to(share / "SEALED/mill/c")
    (data / IGNORE_FILE).write_text("" if is_option else pattern)
    assert listed(data, *[pattern] * is_option) == {"z/a", "z/share/b"}


def test_a_slip_in_the_last_folder_is_refused_before_the_first_document(tmp_path):
    touch(tmp_path, "z/a.txt")
    for number in range(200):
        (tmp_path / f"{number}.txt").write_text("A note.")
    (tmp_path / "z/.splitlapignore").write_text('"sealed"')
    with pytest.raises(UserError, match="no quotes"):
        next(read_documents(tmp_path, Report(), bool, cores=1))

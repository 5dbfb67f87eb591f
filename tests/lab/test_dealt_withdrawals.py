"""A run takes out of its shares all that only excluded files hold, and nothing else."""

import queue
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from splitlap.job import Job, Local, Model
from splitlap.lab.deal import prepare_offices
from splitlap.records import dealt_files
from splitlap.records import watch as watching
from splitlap.storage.files import write_file

SECRET = "The tenant has agreed to settle the whole of the claim for a sum"
HEAD = "From: a@x.org\nTo: b@x.org\nDate: Mon, 1 Jan 2024 10:00:00 +0000\nSubject: Lease\n\n"
MESSAGE = f"{HEAD}{SECRET}.\n\nNobody has quoted this other paragraph of the message.\n"
REPLY = f"{HEAD}Thank you for the news.\n\nOn Monday, a wrote:\n> {SECRET}.\n"


@pytest.fixture
def data(tmp_path):
    write_file(tmp_path / "data/other.txt", b"Another matter.")
    return tmp_path / "data"


def dealt(data, excluded=""):
    write_file(data / ".splitlapignore", excluded.encode())
    job = Job(model=Model(name="m"), local=Local(data=str(data), clients=1))
    (share,) = prepare_offices(job, data.parent / "run").values()
    (data.parent / "run/nodes").mkdir(exist_ok=True)
    return "".join(each.read_text() for each in share.glob("*.jsonl"))


def on_a_share(data, name, text):
    write_file(file := data.parent / "share" / name, text.encode())
    (data / name).symlink_to(file)
    return file


def test_the_lines_that_versions_share_go_with_the_last_of_them(data):
    for n in range(3):
        (data / f"v{n}.txt").write_text(f"{SECRET}\n{SECRET.lower()} more\nof {n} pounds.\n")
    (data / "chat.jsonl").write_text('{"prompt": "Due?", "completion": "Now."}')
    for excluded in "", "v0.txt", "v[01].txt":
        assert SECRET in dealt(data, excluded)
    assert SECRET not in (left := dealt(data, "v*")) and "Now." in left
    assert "Now." not in (left := dealt(data, "v*\nchat*")) and "Another" in left


def test_what_kept_mail_quotes_stays_until_that_is_excluded_too(data):
    for name, text in {"in": MESSAGE, "re1": REPLY, "re2": REPLY}.items():
        (data / f"{name}.eml").write_text(text)
    assert "Nobody" in dealt(data)
    assert SECRET in (left := dealt(data, "in.eml")) and "Nobody" not in left
    assert SECRET in dealt(data, "in.eml\nre1.eml")
    assert SECRET not in dealt(data, "*.eml")


def test_a_kept_file_on_a_share_that_is_down_keeps_its_text(data):
    file = on_a_share(data, "kept.txt", SECRET)
    (data / "copy.txt").write_text(SECRET)
    dealt(data)
    away = file.rename(data.parent / "away")
    assert SECRET in dealt(data, "copy.txt")
    away.rename(file)
    assert SECRET not in dealt(data, "copy.txt\nkept.txt")


def test_a_link_to_a_file_that_was_moved_out_keeps_nothing(data):
    (data / "order.txt").write_text(SECRET)
    (data / "link.txt").symlink_to(data / "order.txt")
    dealt(data)
    (data / "order.txt").rename(data / "sealed.txt")
    assert SECRET not in dealt(data, "sealed.txt")


def test_what_mail_on_a_share_quotes_stays_while_that_is_down(data):
    file = on_a_share(data, "re.eml", REPLY)
    (data / "in.eml").write_text(MESSAGE)
    dealt(data)
    away = file.rename(data.parent / "away")
    dealt(data, "in.eml")
    away.rename(file)
    assert SECRET in dealt(data, "in.eml")


def test_a_quotation_keeps_its_message_however_it_is_wrapped(data):
    body = f"Dear Ann,\n\n{SECRET}. It is due in May. {SECRET.upper()} or two.\n\nYes.\n"
    quoted = body.replace(". ", ".\n").replace(" to ", "\nto ").replace("\n", "\n> ")
    (data / "in.eml").write_text(HEAD + body)
    (data / "other.eml").write_text(f"{HEAD}Nobody has quoted this message, or have they?\n\nYes.")
    (data / "re.eml").write_text(f"{HEAD.replace('Lease', 'RE: Lease')}Noted.\n\n> {quoted}")
    whole = next(row for row in dealt(data).split("\n") if "Dear Ann" in row)
    assert whole in (left := dealt(data, "in.eml\nother.eml")) and left.count("Yes") == 1
    (data / "re.eml").rename(data / "sealed.eml")
    assert "Ann" not in dealt(data, "in.eml\nother.eml\nsealed.eml")


def test_a_sentence_stays_that_kept_mail_has_cut_from_a_paragraph(data):
    (data / "in.eml").write_text(MESSAGE.replace(".\n\nNobody", ". Nobody"))
    (data / "re.eml").write_text(REPLY)
    dealt(data)
    assert SECRET in dealt(data, "in.eml")


def test_a_list_stays_that_kept_mail_lays_out_otherwise(data):
    (data / "in.eml").write_text(f"{HEAD}{SECRET}\n{SECRET.upper()} too\nAnn")
    wrapped = SECRET.replace(" of ", "\n> of ")
    (data / "re.eml").write_text(f"{HEAD}Noted.\n\n> {wrapped}\n> {wrapped.upper()} too\n>\n> Ann")
    dealt(data)
    assert "agreed to settle" in dealt(data, "in.eml")


def test_a_client_sends_nothing_while_its_share_is_rewritten(data, monkeypatch):
    (data / "a.txt").write_text(SECRET)
    dealt(data)
    manifest = SimpleNamespace(contents=b"", report=SimpleNamespace(read=[dealt_files.SHARE]))
    watch = watching.ExclusionWatch(manifest, data.parent / "run/dealt/client-0", ())
    assert not watch.finds_any()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(dealt_files, "_keep_only", Mock(side_effect=KeyboardInterrupt))
        dealt(data, "a.txt")
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: dealt(data, "a.txt"))
    monkeypatch.setattr(watching, "time", clock)
    assert watch.finds_any()


def test_a_long_withdrawal_does_not_put_off_the_next_look(data, monkeypatch):
    (data / "a.txt").write_text(SECRET)
    dealt(data)
    spent, looks = [], queue.Queue()

    def looking(files, look=dealt_files.DealtFiles.withdraw_excluded):
        look(files)
        spent.append(0 if spent else 3600)
        looks.put(None)

    clock = SimpleNamespace(thread_time=lambda: time.thread_time() + sum(spent))
    monkeypatch.setattr(dealt_files, "time", clock)
    monkeypatch.setattr(dealt_files.DealtFiles, "withdraw_excluded", looking)
    write_file(data / ".splitlapignore", b"a.txt")
    with dealt_files.following_exclusions(data, data.parent / "run/dealt"):
        looks.get(timeout=60)
        looks.get(timeout=15)
    assert spent[:2] == [3600, 0]

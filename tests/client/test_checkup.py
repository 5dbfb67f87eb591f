"""`check` says of an office's files what `client` would find."""

from dataclasses import replace

import msgspec
from test_office_client import in_turn, with_servers

from splitlap.client import checkup, news
from splitlap.client.preparation import office_snapshot
from splitlap.protocol.ledger import Rereads
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.codec import Codec


def files(site, monkeypatch, account, job=None):
    async def ask(_):
        return account

    monkeypatch.setattr(checkup, "ask_account", ask)
    job = job or site.job
    return checkup._files(site.options, site.options.model, job, Codec(job, 32))[0]


def test_a_snapshot_from_before_the_last_reread_fails(site, monkeypatch):
    own = office_snapshot(site.options, site.options.model, site.job).account(1)
    assert files(site, monkeypatch, own).verdict == "ok"
    later = msgspec.structs.replace(own, rereads=Rereads(digests=("reread",)))
    assert "would be refused" in files(site, monkeypatch, later).text


def test_a_reread_is_shown_before_it_is_made(site, monkeypatch, tmp_path):
    options, heard = site.options, []
    own = office_snapshot(options, options.model, site.job).account(1)
    stored = {x: x.read_bytes() for x in options.folder.rglob("*") if x.is_file()}
    (other := tmp_path / "other").mkdir()
    for number in range(20):
        (other / f"{number}.txt").write_text(f"Lease {number} of the mill ends in spring. " * 20)
    monkeypatch.setattr(news, "listeners", [heard.append])
    site.options = replace(options, data=other)
    assert files(site, monkeypatch, own).verdict == "STALE"

    heard.clear()
    site.options = replace(options, data=other, reread="changes")
    assert files(site, monkeypatch, own).verdict in ("ok", "note")
    passages = [each.text for each in heard if isinstance(each, news.Passage)]
    assert passages and all("mill" in each for each in passages)
    assert set(heard[0].report.read) == {each.name for each in other.iterdir()}
    assert {x: x.read_bytes() for x in options.folder.rglob("*") if x.is_file()} == stored


def test_an_office_that_has_lost_its_disk_is_judged_by_the_servers_choice(site, monkeypatch):
    def write(numbers):
        for n in numbers:
            (site.options.data / f"{n}.txt").write_text(f"Matter {n} " * 40)

    before = replace(site.options, folder=site.folder / "lost")
    write(range(60))
    office_snapshot(before, before.model, site.job).note_accepted(before.job_folder)
    write(range(60, 200))
    model = msgspec.structs.replace(site.job.model, start_from="model-1", start_digest="d")
    job = msgspec.structs.replace(site.job, model=model)
    known = office_snapshot(replace(before, job="2-abcdef"), before.model, job).account(1)
    site.options = replace(site.options, job="2-abcdef")
    assert office_snapshot(site.options, before.model, job, keep=False).digest != known.digest
    assert files(site, monkeypatch, known, job).verdict != "FAILED"


def test_the_files_are_reported_outside_a_pilot_of_the_operators_own_model(site, monkeypatch):
    async def outside(dialler, real=checkup._greet_all):
        change = msgspec.structs.replace
        job = change(site.job, model=change(site.job.model, name=""))
        return {k: change(x, is_included=False, job=job) for k, x in (await real(dialler)).items()}

    async def link(*_):
        return checkup.Finding("ok", "link", "")

    monkeypatch.setattr(checkup, "_greet_all", outside)
    monkeypatch.setattr(checkup, "_link", link)
    (site.options.data / "scan.tiff").write_bytes(b"II")
    examined = checkup.examine(replace(site.options, model=None))
    found = with_servers(site, in_turn(), lambda: checkup.asyncio.to_thread(list, examined))
    assert "scan.tiff" in found[-1].details


def test_servers_that_are_restarting_for_a_new_job_are_waited_for(site, monkeypatch):
    tries = []

    async def opening(options, real=checkup.open_dialler):
        tries.append(options)
        if len(tries) == 1:
            raise ChannelClosed("refused")
        return await real(options)

    async def greeting(dialler, real=checkup._greet_all):
        return dict.fromkeys(dialler.servers, "refused") if len(tries) == 2 else await real(dialler)

    monkeypatch.setattr(checkup, "open_dialler", opening)
    monkeypatch.setattr(checkup, "_greet_all", greeting)
    examined = checkup.examine(site.options)
    first = with_servers(site, in_turn(), lambda: checkup.asyncio.to_thread(next, examined))
    assert (first.verdict, first.subject) == ("ok", "credentials")

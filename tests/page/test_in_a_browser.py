"""An office gets from its invite to a fetched model in a real browser, with no terminal."""

import subprocess
import sys
import time
from contextlib import contextmanager

import psutil
import pytest
import torch
from manager import Manager
from safetensors.torch import load_file
from test_deployment import launcher, site  # noqa: F401

from splitlap.cli.main import main
from splitlap.operator.audit.folder import audit_folder
from splitlap.page.serving import DOOR
from splitlap.records.snapshot import Snapshot

LETTER = "Marcus Whitfield wrote to Priya Raman about the lease of the mill. He said: "


@contextmanager
def page_of(home, *more):
    command = [sys.executable, "-m", "splitlap", "page", f"--home={home}", "--no-browser"]
    with subprocess.Popen([*command, *more]) as page:
        try:
            yield page
        finally:
            page.terminate()


@pytest.mark.timeout(900)
def test_a_manager_goes_from_an_invite_to_a_model_and_leaves(site, browser, markup):  # noqa: F811
    site.run("init job.toml --out cluster --set train.epochs=2")
    site.invite(["s0"], ["smith", "other"])
    site.start("s0")
    home, data, manager = site.folder / "home", site.data["smith"], Manager(browser)
    (data / "letter.txt").write_text(LETTER + markup)
    (data / "<b>broken.docx").write_text("no Word file")
    (data / "Sealed [2021]").mkdir()
    (data / "Sealed [2021]/secret.txt").write_text("The settlement was never to be disclosed.")

    with page_of(home):
        manager.open(home)
        manager.fill("invite", str(site.folder / "job.toml"))
        manager.press("Use this invite")
        assert "job.toml is not an invite" in manager.text.lower()
        manager.fill("invite", str(site.folder / "smith.invite"))
        manager.press("Use this invite")
        manager.press("Choose a folder")
        manager.fill("typed", str(data.parent))
        manager.press("Go there")
        manager.press(data.name)
        manager.press("Use this folder")
        manager.press("Leave out", beside="Sealed [2021]")
        manager.press("Settings")
        manager.fill("cores", "1")
        manager.press("Save")
        manager.press("Overview")
        manager.press("Check and show me")
        assert "All is in order" in manager.sees("Check again")
        manager.press("Names replaced")
        assert "Marcus Whitfield" in manager.text
        manager.press("Skipped")
        assert "<b>broken.docx" in manager.text
        manager.press("Left out")
        assert "Sealed [2021]/" in manager.text
        manager.press("Text")
        for words in "Whitfield", "settlement was", "<img src":
            manager.fill("find", words)
            manager.press("Find")
            assert ("\n0 found" in manager.text) == (words != "<img src")
        assert not browser.execute_script("return document.querySelector('main img')")
        manager.press("Go to the last step")
        manager.press("I agree")
        manager.press("Pause")
        manager.press("Carry on")

    with page_of(home) as page:  # as when the box starts again
        manager.open(home)
        site.start("other")
        manager.sees("The model of job 1 is on this computer")
        assert "%" in manager.text and "Before teaching" in manager.text
        assert [x.cmdline()[4] for x in psutil.Process(page.pid).children()] == ["client"]
        assert Snapshot.load(home / "office.state").report.excluded == ["Sealed [2021]/"]
        site.run("export cluster --out exported")
        outs = home / "models/job-1", "exported"
        weights = (load_file(f"{out}/adapter_model.safetensors") for out in outs)
        torch.testing.assert_close(*weights, rtol=0, atol=0)
        assert not audit_folder(site.cluster).violations
        assert not [x for x in (home, *home.glob("[oOp]*")) if x.stat().st_mode & 0o077]

        manager.press("Settings")
        manager.fill("invite", str(site.folder / "other.invite"))
        manager.press("Use the new invite")
        assert "is for another office" in manager.text
        manager.press("Leave")
        manager.tick("Remove our text")
        manager.tick("I am sure that")
        manager.press("Leave the job")
        assert "is erased" in manager.sees("has left", "has not left")
        assert main(["export", "cluster", "--out=withdrawn"]) == 2
        assert sorted(each.name for each in home.iterdir()) == ["Open splitlap.html", "models"]
    assert not [each for each in browser.get_log("browser") if each["source"] != "network"]


def test_a_page_that_stands_in_makes_way_for_the_users_own_and_for_no_other(tmp_path):
    door = tmp_path / DOOR
    with page_of(tmp_path, "--stand-in") as first:
        while not door.exists():
            time.sleep(0.1)
        with page_of(tmp_path, "--stand-in") as second:
            assert second.wait() == 0 and first.poll() is None
        with page_of(tmp_path) as own:
            assert first.wait() == 0
            while not door.exists():
                time.sleep(0.1)
            for more in ["--stand-in"], []:
                with page_of(tmp_path, *more) as later:
                    assert later.wait() == 0 and own.poll() is None

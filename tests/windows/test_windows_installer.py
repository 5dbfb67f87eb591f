"""The download, from its installation through the page to its removal."""

import getpass
import shutil
import subprocess
import time

import pytest
from manager import Manager
from test_deployment import launcher, site  # noqa: F401
from wine import ROOT, on_windows

from splitlap.operator.audit.folder import audit_folder
from splitlap.page.serving import DOOR

STARTS = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Run"


@pytest.mark.timeout(1800)
def test_an_installed_office_trains_from_its_page_through_an_upgrade(wine, site, browser):  # noqa: F811
    subprocess.run([ROOT / "deploy/windows/pack", wine.home, "download"], check=True)
    [setup] = (site.folder / "download").iterdir()
    user = wine.prefix / "drive_c/users" / getpass.getuser()
    program, home = user / "AppData/Local/Programs/splitlap", user / "splitlap-office"
    shutil.rmtree(home, ignore_errors=True)
    site.run("init job.toml --out cluster --set train.epochs=2")
    site.invite(["s0"], ["windows", "linux"])
    site.start("s0")
    (site.data["windows"] / "Sealed.txt").write_text("Never to be disclosed.")

    assert wine.launch(setup, "/S") == 0
    kernels = "python/Lib/site-packages/splitlap/learning/kernels"
    packed = {x.name for x in (wine.home / kernels).glob("*.*")}
    assert packed and packed == {x.name for x in (program / kernels).glob("*.*")}
    assert (user / "Desktop/splitlap.lnk").exists()
    assert wine.launch("reg", "query", STARTS, "/v", "splitlap") == 0
    task = wine.prefix / f"drive_c/windows/system32/tasks/splitlap-{getpass.getuser()}"
    assert task.exists()  # Wine keeps none of its action
    assert "--stand-in" in (program / "task.xml").read_text("utf-16")
    manager = Manager(browser)
    manager.open(home)
    manager.fill("invite", str(site.folder / "windows.invite"))
    manager.press("Use this invite")
    manager.press("Choose a folder")
    manager.fill("typed", f'"{on_windows(site.data["windows"])}"')
    manager.press("Go there")
    manager.press("Use this folder")
    manager.press("Leave out", beside="Sealed.txt")
    manager.press("Review")
    manager.press("Check and show me")
    assert "All is in order" in manager.sees("Check again")
    manager.press("Left out")
    assert "Sealed.txt" in manager.text
    manager.press("Go to the last step")
    manager.press("I agree")
    manager.sees("Getting ready")

    (home / DOOR).unlink()
    (stale := program / "python/of-the-last-release").touch()
    assert wine.launch(setup, "/S") == 0
    assert not stale.exists() and not (program / "old").exists()
    site.start("linux")
    manager.open(home)
    manager.sees("The model of job 1 is on this computer")
    assert not audit_folder(site.cluster).violations
    assert wine.launch("cmd", "/c", on_windows(program / "splitlap.cmd"), "--version") == 0

    assert wine.launch(program / "uninstall.exe", "/S") == 0
    while program.exists():  # it goes on from a copy of itself
        time.sleep(0.5)
    assert wine.launch("reg", "query", STARTS, "/v", "splitlap") == 1
    assert not (user / "Desktop/splitlap.lnk").exists() and not task.exists()
    assert (home / "models/job-1/adapter_model.safetensors").exists()

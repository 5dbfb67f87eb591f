"""`splitlap install`, in a folder that stands for /etc, with programs that only note each call."""

import os
import shlex
import subprocess
import sys

import pytest
from msgspec.structs import replace
from test_deployment import launcher, site  # noqa: F401

from splitlap.cli.main import main
from splitlap.service import installer
from splitlap.wire.invite import encode_invite, read_invite

# ruff: noqa: F811 (the fixtures are imported)


@pytest.fixture
def machine(site, monkeypatch):
    site.run("init job.toml --out cluster")
    site.invite(["s0"], ["a"])
    (programs := site.folder / "bin").mkdir()
    noting = f'echo "$(basename $0) $*" >> {site.folder}/calls'
    scripts = dict.fromkeys(("systemctl", "sysctl", "useradd", "chown"), noting)
    for name, script in (scripts | {"runuser": 'shift 3; exec "$@"'}).items():
        (programs / name).write_text(f"#!/bin/sh\n{script}")
        (programs / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(programs), prepend=os.pathsep)
    monkeypatch.setenv("SUDO_USER", "nobody")
    monkeypatch.setattr(installer, "ETC", site.folder / "etc")
    monkeypatch.setattr(installer, "HIDDEN", [site.folder / "bin"])
    monkeypatch.setattr(installer, "HOMES", [site.folder / "home"])
    monkeypatch.setattr(installer, "PREFIX", site.folder)
    monkeypatch.setattr(installer, "SERVER_FOLDER", site.folder / "var")
    monkeypatch.setattr(installer, "require_systemd", lambda: None)
    return site.folder


def variables(path):
    return dict(word.split("=", 1) for word in shlex.split(path.read_text()))


def test_an_installed_office_trains_from_any_folder_with_its_options(site, machine):
    site.data["a"].rename(data := machine / 'Anna\'s "notes" $HOME 100%')
    words = ["--data", data.name, "--hours", "Mon-Fri; Sat,Sun", "--keep-names", "--cores", "1"]
    words += ["--exclude", "\\#old", "--exclude=-x", "--proxy", "none"]
    assert main(["install", "a.invite", *words, "--upgrade-from", "notes"]) == 0
    assert variables(machine / "etc/splitlap/upgrade-nobody.env") == {
        "SOURCE": f"{machine}/notes",
        "STATE": f"{machine}/a.state",
    }
    units = machine / "etc/systemd/system"
    assert f"={machine}/bin/splitlap client" in (units / "splitlap-client@.service").read_text()
    assert os.access(machine / "bin/splitlap-upgrade", os.X_OK)
    for unit in "splitlap-client@nobody.service", "splitlap-upgrade@nobody.timer":
        assert f"enable {unit}\nsystemctl restart {unit}" in (machine / "calls").read_text()
        assert (units / unit.replace("nobody", "")).exists()
    assert not (machine / "a.state").exists()  # which root would own

    assert main(["install", "a.invite", *words]) == 0
    assert "disable --now splitlap-upgrade@nobody.timer" in (machine / "calls").read_text()
    options = shlex.split(variables(machine / "etc/splitlap/client-nobody.env")["OPTIONS"])
    assert {"--exclude=\\#old", "--exclude=-x"} < set(options)
    site.start("s0")
    subprocess.check_call([sys.executable, "-m", "splitlap", "client", *options], cwd="/")
    assert site.status_once(lambda status: status.ending).ending == "complete"


def test_a_folder_for_models_need_not_be_there_yet(machine):
    assert main(["install", "a.invite", "--data", "notes", "--fetch-to", "new/models"]) == 0


def test_a_mistake_installs_nothing(machine, capsys):
    for words, cause in (
        ("a.invite --data lost", "cannot read"),
        ("a.invite --data notes --model lost", "cannot read"),
        ("a.invite --data bin", "cannot see"),
        ("a.invite --data notes --hours late", "--hours"),
        ("a.invite --data notes --policy job.toml", "job.toml"),
        ("a.invite --data notes --reread", "at each start"),
        ("a.invite --data notes --upgrade-from lost", "neither a folder"),
        ("a.invite --data notes --upgrade-from bin", "cannot see"),
        ("a.invite --data notes --upgrade-from http://files.example.org", "https://"),
        ("s0.invite --dir elsewhere", "with no --dir"),
        ("s0.invite", "a cluster with etcd"),
        ("job.toml", "is not an invite"),
    ):
        assert main(["install", *words.split()]) == 2
        assert cause in capsys.readouterr().err
    assert not (machine / "etc").exists() and not (machine / "calls").exists()


def test_a_server_gets_a_private_copy_of_its_invite_and_replaces_no_other(site, machine, capsys):
    site.run("invite cluster s1 --server localhost:1")
    for name in "s0", "s1":
        path = machine / f"{name}.invite"
        path.write_bytes(encode_invite(replace(read_invite(path), registry={})))  # as with etcd
    for _ in range(2):
        site.run("install s0.invite --cores 3")
    assert main(["install", "s1.invite"]) == 2 and "'s0', is installed" in capsys.readouterr().err
    kept = machine / "etc/splitlap/server.invite"
    assert kept.read_bytes() == (machine / "s0.invite").read_bytes()
    assert kept.stat().st_mode & 0o777 == 0o600
    assert variables(machine / "etc/splitlap/server.env") == {"OPTIONS": "--cores=3"}
    assert "systemctl restart splitlap-server.service" in (machine / "calls").read_text()


def test_a_server_is_not_installed_with_a_model_that_its_user_cannot_read(machine, capsys):
    path = machine / "s0.invite"
    path.write_bytes(encode_invite(replace(read_invite(path), registry={})))
    (machine / "bin/runuser").write_text("#!/bin/sh\nexit 1")
    assert main(["install", "s0.invite", "--model", "notes"]) == 2
    assert "cannot read" in capsys.readouterr().err and not (machine / "etc").exists()


def test_a_server_is_not_installed_from_a_home_which_its_unit_hides(machine, monkeypatch, capsys):
    path = machine / "s0.invite"
    path.write_bytes(encode_invite(replace(read_invite(path), registry={})))
    monkeypatch.setattr(installer, "PREFIX", machine / "home/anna/.venv")
    assert main(["install", "s0.invite"]) == 2 and "cannot see" in capsys.readouterr().err
    assert not (machine / "etc").exists()


def test_a_reader_that_runs_out_of_memory_does_not_end_the_offices_service():
    assert "\nOOMPolicy=continue\n" in (installer.FILES / "splitlap-client@.service").read_text()


@pytest.mark.parametrize("is_an_option", [True, False])
def test_the_service_gets_its_proxy_where_no_other_user_can_read_it(
    machine, monkeypatch, is_an_option
):
    proxy = "http://anna:secret@127.0.0.1:1"
    monkeypatch.setenv("https_proxy", "http://127.0.0.1:2" if is_an_option else proxy)
    words = ["--data", "notes", "--keep-names", *["--proxy", proxy] * is_an_option]
    assert main(["install", "a.invite", *words]) == 0
    kept = machine / "etc/splitlap/client-nobody.env"
    assert variables(kept)["https_proxy"] == proxy and not kept.stat().st_mode & 0o077
    assert "secret" not in variables(kept)["OPTIONS"]


def test_a_proxy_that_the_client_would_refuse_installs_nothing(machine, monkeypatch, capsys):
    monkeypatch.setenv("https_proxy", "socks5://127.0.0.1:1")
    monkeypatch.setenv("no_proxy", "")
    words = ["install", "a.invite", "--data", "notes", "--keep-names"]
    assert main(words) == 2 and "proxy's URL" in capsys.readouterr().err
    assert not (machine / "etc/splitlap/client-nobody.env").exists()
    assert main([*words, "--proxy", "none"]) == 0

"""Machines that are replaced, revoked, or have the wrong time."""

import asyncio
import logging
import shutil
import subprocess
import time
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from ports import reserved_address

from splitlap.cli.main import main
from splitlap.client.dialler import Dialler, OfficeOptions
from splitlap.client.enrol import enrol
from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.network.base import loopback_hosts
from splitlap.operator import control
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.monitoring.words import state
from splitlap.operator.status import read_status
from splitlap.planning.profiles import OfficeProfile
from splitlap.protocol.messages import Settings
from splitlap.protocol.status import ServerLoad, ServerStatus, Status
from splitlap.server import absentees, peers
from splitlap.server.enrol import open_server, serve
from splitlap.server.node import _first_look
from splitlap.server.watch import Watch
from splitlap.storage.etcd import EtcdMember, EtcdRegistry
from splitlap.storage.profiles import note_office
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable, open_registry
from splitlap.storage.registry_copy import write_copy
from splitlap.wire import credentials, tls
from splitlap.wire.invite import encode_invite, read_invite
from splitlap.wire.sockets import split_address

JOB, CLUSTER = Job(Model("m")), Path("cluster")
CA = f"ca -config {Path(__file__).parents[2] / 'deploy/etcd-ca.cnf'}"


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def new_cluster(settings):
    cluster = init_cluster(CLUSTER, JOB, settings)
    for name in "s0", "s1":
        cluster.invite_server(name, reserved_address(), Path(name))
    return cluster


def start_server(name):
    watch = Watch(open_server(Path(name)), Path(f"{name}.state"))
    watch._disk.shutdown()
    return watch


def test_servers_and_the_operator_outlast_the_only_etcd_member_that_they_were_given(tmp_path):
    with LocalEtcd(tmp_path / "etcd", list(loopback_hosts("abc").values())) as etcd:
        given = replace(etcd.settings, endpoints=etcd.settings.endpoints[:1])
        while len(open_registry(given).learn_endpoints()) < 3:  # each announces itself
            time.sleep(0.05)
        new_cluster(given)
        assert {*read_invite(Path("s0")).registry["endpoints"]} == {*etcd.settings.endpoints}
        with pytest.MonkeyPatch.context() as patch:  # as in an invite from before the others
            patch.setattr("splitlap.server.enrol.open_registry", lambda _: open_registry(given))
            running = start_server("s0")
            etcd.stop(0)
            etcd.wait_until_ready()
            assert running.registry.get("job") and start_server("s0").job == JOB
        assert control.current_job(CLUSTER) == JOB


def with_an_outdated_invite(name, etcd):
    gone = replace(etcd.settings, endpoints=(f"https://{reserved_address()}",))
    invite = replace(read_invite(Path(name)), registry=msgspec.to_builtins(gone))
    Path(name).write_bytes(encode_invite(invite))


@pytest.mark.parametrize(("lost", "running"), [("s1", "s0"), ("s0", "s1")])
def test_a_server_that_lost_its_disk_finds_etcd_after_its_members_have_changed(
    tmp_path, monkeypatch, lost, running
):
    """The first server's invite lists no other, so it has to be called."""
    monkeypatch.setattr(absentees, "TELL_SECONDS", 0.2 if lost == "s0" else 600)
    monkeypatch.setattr(absentees, "LISTEN_SECONDS", 2)
    with LocalEtcd(tmp_path / "etcd", list(loopback_hosts("a").values())) as etcd:
        new_cluster(etcd.settings)
        with_an_outdated_invite(lost, etcd)
        other = start_server(running)

        async def beside_a_running_server():
            with ExitStack() as cleanup:
                await open_doors(cleanup, [other.server], pytest.fail)
                cleanup.callback(asyncio.create_task(absentees.keep_telling(other)).cancel)
                return await _first_look(open_server(Path(lost)), Path(f"{lost}.state"))

        assert asyncio.run(beside_a_running_server()).job == JOB


@pytest.mark.parametrize("restarts", [True, False])
def test_a_server_that_was_away_with_its_disk_finds_etcd_too(tmp_path, monkeypatch, restarts):
    for deadline in "CENSUS_SECONDS", "SILENCE_SECONDS":
        monkeypatch.setattr(peers, deadline, 60)
    monkeypatch.setattr("splitlap.server.witness.LEARN_SECONDS", -1)
    with LocalEtcd(tmp_path / "etcd", list(loopback_hosts("a").values())) as etcd:
        new_cluster(etcd.settings)
        away, other = Watch(open_server(Path("s1")), Path("s1.state")), start_server("s0")
        record = asyncio.run(away.settled_record())
        with_an_outdated_invite("s1", etcd)
        gone = open_server(Path("s1")).registry._gateway
        write_copy(Path("s1.state"), replace(record, endpoints=gone.endpoints))
        away.server.registry._gateway, away._witness._endpoints = gone, gone.endpoints

        async def beside_a_running_server():
            with ExitStack() as cleanup:
                await open_doors(cleanup, [other.server], pytest.fail)
                if restarts:
                    return await asyncio.to_thread(start_server, "s1")
                with pytest.raises(RegistryUnavailable):
                    await away.look()
                members = [*other.roster.members.values()]
                away.hear("s0's serial", peers.TellKnown(members, other.record.endpoints))
                await away.look()
                return away

        assert asyncio.run(beside_a_running_server()).job == JOB


def test_a_revoked_caller_is_not_believed_about_etcd():
    cluster = new_cluster(RegistrySettings(path="cluster/registry.sqlite"))
    waiting, serial = open_server(Path("s0")), read_invite(Path("s1")).serial
    waiting.overheard[serial] = peers.TellKnown([*cluster.refresh().members.values()], ("its own",))
    cluster.revoke("s1")
    waiting.overheard["another"] = peers.TellKnown([*cluster.refresh().members.values()], ("real",))
    assert asyncio.run(waiting.ask_endpoints()) == ["real"]


def test_a_servers_invite_does_not_hold_the_operators_key_for_etcd():
    cluster = new_cluster(RegistrySettings(path=str(CLUSTER.resolve() / "registry.sqlite")))
    cluster.settings = replace(cluster.settings, certificate="its own", key="the operator's")
    cluster.invite_server("s2", "127.0.0.1:1", Path("s2.invite"))
    assert b"the operator's" not in msgspec.json.encode(read_invite(Path("s2.invite")))


def test_an_operator_who_is_etcds_authority_issues_each_server_a_key(tmp_path, monkeypatch):
    etcd = LocalEtcd(tmp_path, list(loopback_hosts("a").values()))
    shutil.copy("certificate.pem", "ca.pem")
    shutil.copy("key.pem", "ca-key.pem")
    Path("revoked.txt").touch()
    list_revoked()
    command = [*etcd.command(0), "--client-crl-file=crl.pem"]
    monkeypatch.setattr(etcd, "command", lambda _: command)
    with etcd:
        new_cluster(etcd.settings)
        keys = [read_invite(Path(name)).registry["key"] for name in ("s0", "s1")]
        assert len({etcd.settings.key, *keys}) == 3
        assert main(["revoke", "cluster", "s1"]) == 2
        (issued,) = (CLUSTER / "issued/s1").iterdir()
        openssl(f"{CA} -revoke {issued}")
        list_revoked()
        assert main(["revoke", "cluster", "s1"]) == 0
        assert start_server("s0").job == JOB == control.current_job(CLUSTER)


def test_an_issued_key_that_etcd_refuses_replaces_no_invite(tmp_path):
    with LocalEtcd(tmp_path, list(loopback_hosts("a").values())) as etcd:
        cluster = new_cluster(etcd.settings)
        openssl(
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /O=operator "
            "-CA certificate.pem -CAkey key.pem -keyout own-key.pem -out own.pem "
            "-config /dev/null -addext basicConstraints=CA:TRUE -addext keyUsage=digitalSignature"
        )
        own, key = Path("own.pem").read_text(), Path("own-key.pem").read_text()
        cluster.settings = replace(cluster.settings, certificate=own, key=key)
        with pytest.raises(UserError, match="that yours has signed"):
            cluster.invite_server("s0", cluster.roster.servers()["s0"], Path("s0"))
        assert start_server("s0").job == JOB


@pytest.mark.parametrize("authority", ["certificate key", "clients clients-key"])
def test_a_server_is_not_given_the_key_of_etcds_authority(tmp_path, monkeypatch, capsys, authority):
    """One authority signs etcd's own certificate, and another the operator's."""
    etcd = LocalEtcd(tmp_path, list(loopback_hosts("a").values()))
    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    openssl(f"{new} -subj /O=clients -keyout clients-key.pem -out clients.pem")
    signed = f"{new} -CA clients.pem -CAkey clients-key.pem -addext basicConstraints=CA:FALSE"
    for name in "operator", "own":
        openssl(f"{signed} -subj /O={name} -keyout {name}-key.pem -out {name}.pem")
    Path("both.pem").write_text(etcd.settings.ca + Path("clients.pem").read_text())
    command = [*etcd.command(0), "--trusted-ca-file=both.pem"]
    monkeypatch.setattr(etcd, "command", lambda _: command)
    own, key = Path("operator.pem").read_text(), Path("operator-key.pem").read_text()
    with etcd:
        init_cluster(CLUSTER, JOB, replace(etcd.settings, certificate=own, key=key))
        invite = "invite cluster s2 --server 127.0.0.1:1 --etcd-cert {}.pem --etcd-key {}.pem"
        assert main(invite.format(*authority.split()).split()) == 2
        assert "key of etcd's authority" in capsys.readouterr().err
        assert not Path("s2.invite").exists()
        assert main(invite.format("own", "own-key").split()) == 0


def openssl(words):
    subprocess.run(["openssl", *words.split()], check=True, capture_output=True)


def list_revoked():
    """Writes the list as the guide does. etcd 3.6 reads only version 2."""
    openssl(f"{CA} -gencrl -out listed.pem")
    openssl("crl -in listed.pem -outform DER -out crl.pem")
    assert b"Version 2" in subprocess.check_output(["openssl", "crl", "-text", "-in", "listed.pem"])


def test_revoking_a_server_fails_until_etcd_refuses_it(tmp_path, monkeypatch, capsys):
    """The certificates are made as in the guide."""
    (host,) = loopback_hosts(["etcd"]).values()
    etcd = LocalEtcd(tmp_path, [host])
    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    openssl(f"{new} -subj /CN=etcd-ca -keyout ca-key.pem -out ca.pem")
    signed = f"{new} -CA ca.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE"
    for name in "member", "operator", "own", "later", "last":
        address = f"-addext subjectAltName=IP:{host}"
        openssl(f"{signed} -subj /CN={name} -keyout {name}-key.pem -out {name}.pem {address}")
    Path("revoked.txt").touch()
    list_revoked()
    files = ["--trusted-ca-file=ca.pem", "--cert-file=member.pem", "--key-file=member-key.pem"]
    command = [*etcd.command(0), *files, "--client-crl-file=crl.pem"]
    monkeypatch.setattr(etcd, "command", lambda _: command)
    ca, own, key = (Path(f"{name}.pem").read_text() for name in ("ca", "operator", "operator-key"))
    etcd.settings = replace(etcd.settings, ca=ca, certificate=own, key=key)
    with etcd:
        with monkeypatch.context() as patch:  # as releases up to 0.2.0 invited them
            patch.setattr(Cluster, "_own_access", lambda self, *_: self.settings)
            cluster = new_cluster(etcd.settings)
            cluster.invite_server("s3", "127.0.0.1:3", Path("s3.invite"))
        invite = "invite cluster s2 --server 127.0.0.1:1 --etcd-cert {}.pem --etcd-key {}.pem"
        assert main(invite.format("certificate", "key").split()) == 2
        assert main(invite.split()[:5]) == 2
        assert "needs its own certificate" in capsys.readouterr().err
        assert main(invite.format("operator", "operator-key").split()) == 2
        assert "already used by you" in capsys.readouterr().err
        assert not Path("s2.invite").exists()
        assert main(invite.format("own", "own-key").split()) == 0
        assert (
            main(invite.format("own", "own-key").replace("s2", "s4").replace(":1", ":4").split())
            == 2
        )
        assert "already used by 's2'" in capsys.readouterr().err
        assert main(["revoke", "cluster", "s2"]) == 2
        assert "etcd still accepts" in capsys.readouterr().err
        assert list(cluster.roster.servers()) == ["s0", "s1", "s3"]

        openssl(f"{CA} -revoke own.pem")
        list_revoked()
        assert main(["revoke", "cluster", "s2"]) == 0
        with monkeypatch.context() as patch:  # one that is down may lack the new list
            down, listed = EtcdMember([f"https://{reserved_address()}"]), EtcdRegistry.members
            patch.setattr(EtcdRegistry, "members", lambda self: [*listed(self), down])
            assert main(["revoke", "cluster", "s2"]) == 2
            assert f"{down.urls[0]} does not answer" in capsys.readouterr().err
        with pytest.raises(RegistryUnavailable):
            open_server(Path("s2.invite")).registry.get("job")
        assert start_server("s0").job == JOB
        assert main(["revoke", "cluster", "s1"]) == 2  # it shares the operator's certificate
        assert main(["revoke", "cluster", "s1", "--erased"]) == 0

        shutil.copytree("cluster", "older")
        assert main([*invite.format("later", "later-key").split(), "--replace"]) == 0
        assert main(["revoke", "older", "s2"]) == 2  # it knows only the key that etcd refuses
        assert "no record of one of its invites" in capsys.readouterr().err

        again = invite.replace("s2", "s3").replace(":1", ":3")
        assert main(again.format("later", "later-key").split()) == 2  # a revoked server has it
        assert "already used by 's2'" in capsys.readouterr().err
        assert main(again.format("last", "last-key").split()) == 0
        assert main([*invite.format("member", "member-key").split(), "--replace"]) == 0
        assert main(again.format("later", "later-key").split()) == 2  # in an earlier invite
        assert "already used by 's2'" in capsys.readouterr().err
        openssl(f"{CA} -revoke last.pem")
        list_revoked()
        assert main(["revoke", "cluster", "s3"]) == 2  # its first invite has the operator's key


@pytest.mark.parametrize("name", ["office", "s1"])
def test_a_revocation_ends_an_invite_that_a_restored_folder_has_forgotten(name):
    def invite(cluster):
        if name == "office":
            cluster.invite_client(name, Path(name))
        else:
            cluster.invite_server(name, reserved_address(), Path(name))

    cluster = new_cluster(RegistrySettings(path="cluster/registry.sqlite"))
    invite(cluster)
    shutil.copytree(CLUSTER, "restored")
    invite(cluster)
    forgotten, restored = cluster.refresh().members[name], Cluster.open(Path("restored"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "time", lambda: forgotten.invited_at + 60)
        restored.revoke(name)
    restored.roster.remember([forgotten])
    member = restored.refresh().members[name]
    assert (member.serial, member.state) == (forgotten.serial, "revoked")
    invite(restored)  # by a clock that is behind the revocation's
    assert restored.refresh().members[name].state == "active"


def test_a_cluster_moves_from_a_file_to_etcd(tmp_path):
    new_cluster(RegistrySettings(path="cluster/registry.sqlite")).revoke("s1")
    start_server("s0")
    with LocalEtcd(tmp_path / "etcd", list(loopback_hosts(["etcd"]).values())) as etcd:
        words = "recover cluster --from s0.state --etcd-ca etcd/certificate.pem"
        words += " --etcd-cert etcd/certificate.pem --etcd-key etcd/key.pem --etcd"
        assert main([*words.split(), *etcd.settings.endpoints]) == 0
        assert main(["invite", "cluster", "s0", "--server=127.0.0.1:1", "--out=s0"]) == 0
        assert Cluster.open(CLUSTER).settings == etcd.settings
        assert start_server("s0").roster.servers == {"s0": "127.0.0.1:1"}


def test_etcd_without_tls_is_refused_beyond_loopback():
    """Opening a registry dials nothing."""
    for host in "localhost", "127.0.0.2", "[::1]":
        open_registry(RegistrySettings(endpoints=(f"http://{host}:2379",)))
    for host in "192.0.2.1", "etcd.invalid", "127.0.0.1.invalid":
        with pytest.raises(UserError, match="has no TLS"):
            open_registry(RegistrySettings(endpoints=(f"http://{host}:2379",)))


async def open_doors(cleanup, servers, handler):
    for server in servers:
        listener = await serve(server, *split_address(server.address), handler, lambda _: 10)
        cleanup.callback(listener.close)


def test_an_office_passes_over_a_server_whose_clock_is_far_behind(monkeypatch, caplog):
    """TLS has only the real clock, so the office's certificate is dated ahead instead."""
    cluster = new_cluster(RegistrySettings(path="cluster/registry.sqlite"))
    cluster.invite_client("office", Path("office"))
    servers = [open_server(Path(name)) for name in ("s0", "s1")]
    caplog.set_level(logging.INFO)

    async def story():
        with ExitStack() as cleanup, monkeypatch.context() as patch:
            await open_doors(cleanup, servers, greet)
            good, addresses = await enrol(Path("office"), Path("node"))
            ahead = credentials.now() + timedelta(days=45)
            patch.setattr(credentials, "now", lambda: ahead)
            key = credentials.key_from_text(good.key).public_key()
            chain = servers[0].credentials.authority.issue(good.identity, key)
            patch.undo()
            early = credentials.Credentials(good.root, good.key, chain)
            dialler = Dialler(OfficeOptions(Path("office"), Path("node")), early, addresses)
            with pytest.raises(tls.ChannelClosed) as closed:
                await dialler.greet(addresses[0])
            assert not closed.value.refused
            assert f"and of {addresses[0]} are weeks apart" in caplog.text

            dialler.credentials = good
            await dialler.greet(addresses[1])
            assert dialler.home == addresses[1]  # the first is no longer listed

    async def greet(channel):
        channel.send(Settings(JOB, "", [read_invite(Path("office")).servers[1]]))

    asyncio.run(story())


def test_status_counts_the_offices_that_are_ready_before_the_job_begins():
    cluster = new_cluster(RegistrySettings(path="cluster/registry.sqlite"))
    cluster.invite_clients({name: Path(name) for name in "ab"})
    assert read_status(CLUSTER) is None
    start_server("s0")
    note_office(cluster.registry, "b", OfficeProfile(9))
    status = read_status(CLUSTER)
    assert [(each.state, each.micro_batches) for each in status.clients] == [
        ("invited", 0),
        ("ready", 9),
    ]
    assert state(status) == "running" and "1 of 2 offices are ready" in status.notice


def test_status_does_not_go_by_the_leaders_clock_and_names_a_server_whose_own_is_off(monkeypatch):
    cluster = new_cluster(RegistrySettings(path="cluster/registry.sqlite"))
    cluster.registry.hold("leader", "s0", 60)
    leader, ahead = open_server(Path("s0")), credentials.now() + timedelta(days=200)
    with monkeypatch.context() as patch:
        patch.setattr(credentials, "now", lambda: ahead)
        other = open_server(Path("s1"))
        context = other.credentials.context(listening=True)
    monkeypatch.setattr(other.credentials, "context", lambda listening: context)

    async def tell(channel):
        await channel.receive(peers.DECODER)
        servers = [ServerStatus("s0", 0, False, ServerLoad())]
        channel.send(peers.TellStatus(Status(mode="async", time=time.time() - 90, servers=servers)))

    async def story():
        with ExitStack() as cleanup:
            await open_doors(cleanup, [leader, other], tell)
            return await asyncio.to_thread(read_status, CLUSTER)

    status = asyncio.run(story())
    assert state(status) == "running" and "s1 is left out, since its clock" in status.notice

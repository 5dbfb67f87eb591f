"""`init`, `invite` and `revoke` make the certificates for an etcd that deploy/etcd.env sets up."""

import asyncio
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from cryptography import x509
from msgspec.structs import replace
from ports import reserved_address
from test_deployment import launcher, site  # noqa: F401

from splitlap.cli import etcd as etcd_options
from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.job import load_job
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.network.base import loopback_hosts
from splitlap.operator import etcd_keys
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.etcd_authority import MEMBER_FILES, EtcdAuthority
from splitlap.server.enrol import open_server, serve
from splitlap.server.revocations import ask_members, ask_peers
from splitlap.server.watch import Watch
from splitlap.server.witness import Witness
from splitlap.storage.registry import RegistryUnavailable, open_registry
from splitlap.storage.roster import Member
from splitlap.wire.invite import encode_invite, read_invite
from splitlap.wire.revocation import Revocation
from splitlap.wire.sockets import split_address

# ruff: noqa: F811 (the fixtures are imported)
ENVIRONMENT = Path(__file__).parents[2] / "deploy/etcd.env"
ETCD = shutil.which("etcd") or shutil.which("etcd", path=Path(sys.executable).parent)


def start_member(cleanup, hosts, at):
    own, shared = ENVIRONMENT.read_text().split("\n\n", 1)
    text = own.replace("etcd1", f"etcd{at + 1}").replace("10.0.0.1", hosts[at]) + "\n" + shared
    for number, host in enumerate(hosts, 1):
        text = text.replace(f"//10.0.0.{number}:", f"//{host}:")
    text = text.replace("/etc/etcd", f"cluster/etcd/members/{hosts[at]}").replace(":23", ":223")
    settings = dict(line.split("=", 1) for line in text.splitlines() if line.startswith("ETCD"))
    # On loopback every member calls from 127.0.0.1, and not from the address that it listens on.
    settings["ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION"] = "true"
    log = cleanup.enter_context(Path(f"etcd-{at}.log").open("w"))  # noqa: SIM115
    member = subprocess.Popen([ETCD], env=os.environ | settings, stdout=log, stderr=log)
    cleanup.callback(cleanup.enter_context(member).kill)


def serial(certificate):
    return x509.load_pem_x509_certificate(certificate.encode()).serial_number


def give_up(_):
    raise UserError("cut short")


def test_a_cluster_is_made_and_a_machine_shut_out_with_no_openssl(site, monkeypatch, capsys):
    hosts = list(loopback_hosts("abc").values())
    command = "init job.toml --out cluster --new-etcd --etcd "
    command += " ".join(f"https://{host}:22379" for host in hosts)
    with monkeypatch.context() as patch:
        patch.setattr(etcd_options, "time", SimpleNamespace(monotonic=lambda: 0, sleep=give_up))
        assert main(command.split()) == 2 and "cut short" in capsys.readouterr().err

    def invite(name, *more):
        return main(["invite", "cluster", name, "--server", reserved_address(), *more])

    with ExitStack() as cleanup:
        for at in range(3):
            start_member(cleanup, hosts, at)
        site.run(command)
        assert invite("s0") == invite("s0", "--etcd-member=../x") == 2
        assert invite("s0", "--etcd-member=none") == invite("s1", "--etcd-member", hosts[1]) == 0
        assert invite("s2", "--etcd-member", hosts[1]) == 2  # that machine has a server
        key_file = site.cluster / "etcd/members" / hosts[1] / "member-key.pem"
        assert read_invite(Path("s1.invite")).registry["key"] != (old := key_file.read_text())
        site.run("revoke cluster s1")  # which tries that key, on members that read the new list
        assert invite("s2", "--etcd-member", hosts[1]) == 0 and key_file.read_text() != old
        site.run("revoke cluster s2")
        site.run("revoke cluster s1")
        site.invite([], ["a", "gone"])
        site.run("revoke cluster gone")
        site.start("s0")
        site.start("a", more=["--keep-names"])
        assert site.status_once(lambda status: status.ending).ending == "complete"


def test_no_copy_of_the_folder_however_old_takes_a_revocation_back(site, capsys):
    hosts = list(loopback_hosts("abc").values())
    site.cluster.mkdir()
    authority = EtcdAuthority.create(site.cluster)
    serials = {}

    def invite(folder, name, member="none"):
        site.run(f"invite {folder} {name} --server {reserved_address()} --etcd-member {member}")
        serials[name] = serial(read_invite(Path(f"{name}.invite")).registry["certificate"])

    def listed(path):
        revoked = {x.serial_number for x in x509.load_der_x509_crl(Path(path).read_bytes())}
        return {name for name, number in serials.items() if number in revoked}

    with ExitStack() as cleanup:
        for at, host in enumerate(hosts):
            authority.member_pair(host)
            start_member(cleanup, hosts, at)
        urls = " ".join(f"https://{host}:22379" for host in hosts)
        site.run(f"init job.toml --out cluster --new-etcd --etcd {urls}")
        invite("cluster", "kept")
        invite("cluster", "retired")
        shutil.copytree("cluster", "before-the-invite")
        invite("cluster", "stolen", "spare")
        shutil.copytree("cluster", "before-the-revocation")
        site.run("revoke cluster stolen --now --erased")

        site.run("revoke before-the-invite retired --now --erased")
        assert listed("before-the-invite/etcd/crl.pem") == {"stolen", "retired"}
        capsys.readouterr()
        site.run("revoke before-the-revocation retired --now --erased")
        assert "new files" not in capsys.readouterr().out  # which no revocation would then cover
        invite("before-the-revocation", "successor", "spare")
        assert listed("before-the-revocation/etcd/members/spare/crl.pem") == {"stolen", "retired"}

        serials["replaced"] = serials["kept"]
        invite("cluster", "kept")
        assert listed("cluster/etcd/crl.pem") == {"stolen", "retired", "replaced"}
        assert "may still open etcd" not in capsys.readouterr().out
        serials["unseen"] = serials["kept"]
        invite("before-the-invite", "kept")
        assert listed("before-the-invite/etcd/crl.pem") == {*serials} - {"kept", "successor"}
        assert "may still open etcd" not in capsys.readouterr().out

        for machine in "old-machine", "new-machine":
            invite("cluster", "moved", machine)
            serials[machine] = serial(authority.member_pair(machine)[0])
        assert listed("cluster/etcd/crl.pem") & {"old-machine", "new-machine"} == {"old-machine"}


def opens_etcd(site, certificate, key):
    settings = replace(Cluster.open(site.cluster).settings, certificate=certificate, key=key)
    with suppress(RegistryUnavailable):
        return bool(open_registry(settings).get("job"))
    return False


@pytest.mark.parametrize("has_members_key", [False, True], ids=["today's", "of release 0.3.0"])
def test_a_replaced_invite_is_shut_out_and_its_member_only_by_a_revocation(site, has_members_key):
    hosts = list(loopback_hosts("abc").values())
    site.cluster.mkdir()
    authority = EtcdAuthority.create(site.cluster)
    files = [authority.member_folder(hosts[0]) / name for name in MEMBER_FILES]

    def invite(options=f"--etcd-member {hosts[0]}"):
        site.run(f"invite cluster s --server {reserved_address()} --replace {options}")
        return [read_invite(Path("s.invite")).registry[part] for part in ("certificate", "key")]

    with ExitStack() as cleanup:
        for at, host in enumerate(hosts):
            authority.member_pair(host)
            start_member(cleanup, hosts, at)
        urls = " ".join(f"https://{host}:22379" for host in hosts)
        site.run(f"init job.toml --out cluster --new-etcd --etcd {urls}")
        shutil.copytree("cluster", "older")
        old = invite("--etcd-cert {} --etcd-key {}".format(*files)) if has_members_key else invite()
        assert opens_etcd(site, *old)
        new, member = invite(), [path.read_text() for path in files]
        assert [opens_etcd(site, *each) for each in (old, new, member)] == [False, True, True]
        site.run("revoke older s --now --erased")
        for host in hosts:
            shutil.copy("older/etcd/crl.pem", authority.member_folder(host))
        assert not any(opens_etcd(site, *each) for each in (old, new, member))


UNTOLD = "empty disk", "restored", "own authority"
ONLY_TWO = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may have shrunk to one")
OF_TWO = pytest.param("empty disk, of two members", marks=ONLY_TWO)


@pytest.mark.parametrize("who", ["operator", "server", "told by a peer", *UNTOLD, OF_TWO])
def test_a_revoked_machine_that_runs_its_old_data_as_an_etcd_is_not_followed(site, who):
    async def ask_the_peer(server):
        if peer:
            with closing(await serve(peer, *split_address(peer.address), None, lambda _: 60)):
                await ask_peers(server, Path("s"))

    def start_server():
        server, disk = open_server(Path("s.invite")), ThreadPoolExecutor(1)
        with disk:
            asyncio.run(ask_the_peer(server))
            witness = Witness(server, Path("s"), disk)
            witness.keep(witness.read_commit()[0], witness.read_job(), server.roster.read())
        return server

    hosts, peer = loopback_hosts("abc"), None
    others = [hosts["b"], hosts["c"]] if who in UNTOLD else [hosts["b"]]
    stolen, real = LocalEtcd(Path("a"), [hosts["a"]]), LocalEtcd(Path("b"), others)
    certificate, key = etcd_keys.issue(real.settings, "etcd member", [hosts["a"]])
    Path("a/certificate.pem").write_text(certificate)
    Path("a/key.pem").write_text(key)
    stolen.settings = replace(real.settings, endpoints=stolen.settings.endpoints)
    endpoints = stolen.settings.endpoints + real.settings.endpoints
    with real:
        settings = replace(real.settings, endpoints=endpoints)
        cluster = init_cluster(site.cluster, load_job(Path("job.toml")), settings)
        for name in ["p", "s"] if who == "told by a peer" else ["s"]:
            cluster.invite_server(name, reserved_address(), Path(f"{name}.invite"))
            invite = read_invite(path := Path(f"{name}.invite"))  # as while it was a member
            listing = invite.registry | {"endpoints": endpoints}
            path.write_bytes(encode_invite(replace(invite, registry=listing)))
        old_data = cluster.shared.scan("")
        if who == "restored":
            start_server()
            shutil.copytree("s", "backup")
        if who != "own authority":  # whose list only etcd's members are given
            cluster.bar_certificate(serial(certificate))
        cluster.shared.put("news", b"")
        cluster.refresh()
        start_server()
        if who == "told by a peer":
            peer = Watch(open_server(Path("p.invite")), Path("p")).server
    with stolen:
        for key, entry in old_data.items():
            open_registry(stolen.settings).put(key, entry.value)
        if who not in ("operator", "server", "own authority"):
            shutil.rmtree("s")
        if who == "restored":
            shutil.copytree("backup", "s")
        refusal = ""
        try:
            Cluster.open(site.cluster).refresh() if who == "operator" else start_server()
        except RegistryUnavailable as error:
            words = "may be a revoked machine" if who in UNTOLD else "certificate is revoked"
            if words not in (refusal := str(error)):
                raise
        assert refusal
        if who in UNTOLD:
            with real:
                server = start_server()
                assert server.registry.get("news")
            if who != "own authority":
                with pytest.raises(RegistryUnavailable, match="certificate is revoked"):
                    server.registry.get("news")


def test_a_server_starts_on_any_two_members_of_three_and_not_on_one(site):
    def start_server():
        ask_members(open_server(Path("s.invite")), ())

    hosts = list(loopback_hosts("abc").values())
    site.cluster.mkdir()
    authority = EtcdAuthority.create(site.cluster)
    with ExitStack() as first, ExitStack() as second, ExitStack() as third:
        for at, cleanup in enumerate([first, second, third]):
            authority.member_pair(hosts[at])
            start_member(cleanup, hosts, at)
        urls = " ".join(f"https://{host}:22379" for host in hosts)
        site.run(f"init job.toml --out cluster --new-etcd --etcd {urls}")
        site.run(f"invite cluster s --server {reserved_address()} --etcd-member=none")
        first.close()
        start_server()
        second.close()
        with pytest.raises(RegistryUnavailable, match="Start a second"):
            start_server()


def test_a_new_invite_names_no_former_member_of_etcd(site):
    with LocalEtcd(Path("etcd"), [(hosts := loopback_hosts("abc"))["a"]]) as etcd:
        gone = tuple(f"https://{hosts[each]}:22379" for each in "bc")
        settings = replace(etcd.settings, endpoints=etcd.settings.endpoints + gone)
        cluster = init_cluster(site.cluster, load_job(Path("job.toml")), settings)
        cluster.invite_server("s", reserved_address(), Path("s.invite"))
        ask_members(open_server(Path("s.invite")), ())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nobody has signed it off")
def test_a_running_server_does_not_fall_back_to_a_removed_member_of_an_own_authority(site):
    hosts = loopback_hosts("ab")
    stolen, real = (LocalEtcd(Path(name), [host]) for name, host in hosts.items())
    certificate, key = etcd_keys.issue(real.settings, "etcd member", [hosts["a"]])
    Path("a/certificate.pem").write_text(certificate)
    Path("a/key.pem").write_text(key)
    stolen.settings = replace(real.settings, endpoints=stolen.settings.endpoints)
    endpoints = stolen.settings.endpoints + real.settings.endpoints
    registry = open_registry(replace(real.settings, endpoints=endpoints))
    with real:
        registry.put("job", b"real")
        registry.learn_endpoints()
    with stolen:
        open_registry(stolen.settings).put("job", b"old")
        with pytest.raises(RegistryUnavailable):
            registry.get("job")


def test_the_operator_is_told_to_list_a_replaced_certificate_of_their_own_authority(site, capsys):
    with LocalEtcd(Path("etcd"), [*loopback_hosts("a").values()]) as etcd:
        init_cluster(site.cluster, load_job(Path("job.toml")), etcd.settings)
        for is_again in False, True:
            site.run(f"invite cluster s --server {reserved_address()}")
            assert ("may still open etcd" in capsys.readouterr().out) == is_again


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the operator has that list")
def test_a_replaced_invite_is_shut_out_under_the_operators_own_authority(site):
    with LocalEtcd(Path("etcd"), [*loopback_hosts("a").values()]) as etcd:
        cluster = init_cluster(site.cluster, load_job(Path("job.toml")), etcd.settings)
        cluster.invite_server("s", reserved_address(), Path("s.invite"))
        old = read_invite(Path("s.invite")).registry
        main(["invite", "cluster", "s", "--server", reserved_address(), "--replace"])
        assert not opens_etcd(site, old["certificate"], old["key"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing left has its number")
def test_an_invite_of_an_earlier_release_is_shut_out_from_a_folder_that_never_saw_it(tmp_path):
    authority, cluster = EtcdAuthority.create(tmp_path), Mock()
    unnumbered, _ = authority.member_pair("localhost")
    server = Member("server", "s", "new", revocations=(Revocation("old", "", b""),))
    cluster.refresh().members, cluster.ways_into_etcd.return_value = {"s": server}, []
    cluster.shared.scan.return_value, cluster.has_invited.return_value = {}, False
    assert serial(unnumbered) in authority._of_ended_invites(cluster)


@pytest.mark.parametrize("words", ["", "--etcd http://127.0.0.1:1", "--etcd nowhere"])
def test_new_certificates_need_members_with_tls(site, words):
    assert main(f"init job.toml --out cluster --new-etcd {words}".split()) == 2
    site.run("init job.toml --out cluster")
    assert (
        main(["invite", "cluster", "s0", "--server", "127.0.0.1:1", "--etcd-member", "none"]) == 2
    )


def test_the_revocation_list_is_in_the_only_encoding_that_every_etcd_reads(tmp_path):
    authority = EtcdAuthority.create(tmp_path)
    certificate, _ = authority.member_pair("localhost")
    listed = authority.member_folder("localhost") / "crl.pem"
    assert len(x509.load_der_x509_crl(listed.read_bytes())) == 0
    authority.revoke([serial(certificate)])
    assert len(x509.load_der_x509_crl(listed.read_bytes())) == 1


def test_a_recovery_makes_the_files_for_an_etcd_at_new_addresses(site):
    def with_new_etcd(command, hosts, cleanup):
        urls = " ".join(f"https://{host}:22379" for host in hosts)
        with ThreadPoolExecutor(1) as thread:
            done = thread.submit(main, f"{command} --new-etcd --etcd {urls}".split())
            files = [Path(f"cluster/etcd/members/{host}/member.pem") for host in hosts]
            while not (done.done() or all(each.exists() for each in files)):
                wait([done], timeout=0.1)
            for at in range(len(hosts)):
                start_member(cleanup, hosts, at)
            assert done.result() == 0

    hosts = list(loopback_hosts("abcdef").values())
    with ExitStack() as lost:
        with_new_etcd("init job.toml --out cluster", hosts[:3], lost)
        site.run(f"invite cluster s0 --server {reserved_address()} --etcd-member=none")
        Watch(open_server(Path("s0.invite")), Path("s0").absolute())._disk.shutdown()
    for data in Path().glob("*.etcd"):
        shutil.rmtree(data)
    with ExitStack() as cleanup:
        with_new_etcd("recover cluster --from s0", hosts[3:], cleanup)
        cluster = Cluster.open(Path("cluster"))
        assert hosts[3] in str(cluster.settings.endpoints) and EtcdAuthority.of(cluster)

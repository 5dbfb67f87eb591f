import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

from splitlap.storage.etcd_gateway import _tls_context
from splitlap.storage.registry import RegistrySettings

NEW_KEY = "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256"
MEMBER = "-CA ca.pem -CAkey ca.key -addext subjectAltName=IP:127.0.0.1"


def test_an_authority_made_with_openssls_defaults_is_accepted(tmp_path):
    """It has no key usage, which Python's default context demands from 3.13 on."""
    for name, more in ("ca", ""), ("member", MEMBER):
        command = f"{NEW_KEY} -subj /CN={name} -keyout {name}.key -out {name}.pem {more}"
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    member = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    member.load_cert_chain(tmp_path / "member.pem", tmp_path / "member.key")
    ours = _tls_context(RegistrySettings(ca=(tmp_path / "ca.pem").read_text()))
    near, far = socket.socketpair()
    with ThreadPoolExecutor(1) as thread:
        answering = thread.submit(member.wrap_socket, far, server_side=True)
        with ours.wrap_socket(near, server_hostname="127.0.0.1") as link, answering.result():
            assert link.getpeercert()["subject"] == ((("commonName", "member"),),)

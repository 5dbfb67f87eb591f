"""An office reads the proxy variables as the hub's client in the same process does."""

import os
import socketserver
import threading

import pytest
from huggingface_hub import close_session

from splitlap.cli.main import main


class Refusing(socketserver.BaseRequestHandler):
    def handle(self):
        self.request.recv(4096)
        self.request.sendall(b"HTTP/1.1 403 Heard you\r\n\r\n")


@pytest.mark.parametrize(
    ("variables", "said"),
    [
        ({"https_proxy": "{}"}, "Heard you"),
        ({"https_proxy": "http://{}", "all_proxy": "socks5://{}"}, "Heard you"),
        ({"https_proxy": "http://{}", "ALL_PROXY": "socks://{}"}, "Heard you"),
        ({"https_proxy": "socks5://{}"}, "not usable"),
    ],
)
def test_the_proxy_is_called_or_refused_by_name(site, monkeypatch, capsys, variables, said):
    for name in [each for each in os.environ if each.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    with socketserver.TCPServer(("127.0.0.1", 0), Refusing) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        for name, value in variables.items():
            monkeypatch.setenv(name, value.format(f"127.0.0.1:{proxy.server_address[1]}"))
        close_session()
        try:
            assert main(site.words("leave", "--max-mbps=50")) == 2
        finally:
            close_session()
            proxy.shutdown()
    assert said in capsys.readouterr().err

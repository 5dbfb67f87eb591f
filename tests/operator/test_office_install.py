"""An office's wheel asks for less, and its commands need no more."""

import subprocess
import sys
from importlib.metadata import Distribution

from wheels import build_wheel

WITHOUT = """if True:
    import sys
    from importlib import import_module
    sys.modules.update(dict.fromkeys(["matplotlib", "prometheus_client", "PIL", "fontTools"]))
    for name in "client accept prepare check preview fetch ledger leave install evaluate".split():
        import_module(f"splitlap.cli.{name}")
    sys.exit(import_module("splitlap.cli.main").main(["status", "cluster"]))
"""


def test_an_offices_wheel_leaves_out_what_only_an_operator_needs(tmp_path, monkeypatch):
    def needs(release):
        (wheel,) = Distribution.discover(path=[str(build_wheel(tmp_path, release, kernels=True))])
        return set(wheel.requires)

    monkeypatch.setenv("PATH", "")  # so the hook runs, and compiles nothing
    everything = needs("9.0")
    monkeypatch.setenv("SPLITLAP_FOR", "office")
    left_out = {each.partition("<")[0] for each in everything ^ needs("9.1")}
    assert left_out == {"matplotlib", "prometheus-client"}
    done = subprocess.run([sys.executable, "-c", WITHOUT], capture_output=True, text=True)
    assert done.returncode == 2 and "without SPLITLAP_FOR" in done.stderr, done.stderr

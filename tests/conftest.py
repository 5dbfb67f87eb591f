"""Settings for every test, and for the processes that tests start."""

import os
import shutil
import signal
import sys
import tracemalloc
from contextlib import suppress

import pytest
from hypothesis import settings, strategies

# Tests run side by side, so each keeps to one core.
os.environ["OMP_NUM_THREADS"] = "1"
os.environ["MKL_NUM_THREADS"] = "1"
os.environ["TOKENIZERS_PARALLELISM"] = "false"

settings.register_profile("repeatable", derandomize=True, deadline=None, database=None)
settings.load_profile("repeatable")


def pytest_addoption(parser):
    parser.addoption("--device", choices=["cpu", "cuda"], default="cpu", help="for the servers")


def pytest_xdist_newgateway(gateway):
    """Gives each worker a session, since Linux may share the cores by session.

    Each local run has its own, so all the workers together would get only the share of one run.
    """
    channel = gateway.remote_exec("import os; os.setsid(); channel.send(os.getpid())")
    gateway.process_group = channel.receive()
    channel.waitclose()


def pytest_testnodedown(node, error):
    """Ends the nodes of a test that timed out, which would go on training."""
    if error:
        with suppress(ProcessLookupError):
            os.killpg(node.gateway.process_group, signal.SIGKILL)


@pytest.fixture(scope="session")
def device(request):
    return request.config.getoption("device")


@pytest.fixture(autouse=True)
def back_to_one_core():
    """A command run in this process takes every core, and later tests' threads would then spin."""
    yield
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)


@pytest.fixture
def memory_cap():
    """For fuzzing a parser. It sees what Python and numpy allocate."""
    strategies.text().validate()  # in a fresh clone this builds hypothesis's Unicode tables
    tracemalloc.start()
    yield
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 32 * 2**20


@pytest.fixture
def markup():
    return '<img src=x onerror="document.title=1"></td>[bold red]{{7*7}}$\\x$ & "Sons"'


@pytest.fixture(scope="session")
def browser(tmp_path_factory):
    chromium, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not (chromium and driver):
        pytest.skip("needs chromium and chromedriver on the PATH")
    from selenium import webdriver  # no other test needs it

    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for flag in (
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--window-size=1280,1400",
        f"--user-data-dir={tmp_path_factory.mktemp('browser')}",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ):
        options.add_argument(flag)
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as window:
        yield window


def pytest_runtest_logreport(report):
    """Names a failure at once, since the summary comes many minutes later."""
    if report.failed:
        print(f"\nFailed: {report.nodeid}", flush=True)

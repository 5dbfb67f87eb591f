import contextlib
import resource
import time
import uuid

import pytest
from msgspec.structs import replace

from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.network.base import loopback_hosts
from splitlap.storage.registry import RegistryUnavailable


@pytest.fixture(scope="session")
def etcd(tmp_path_factory):
    """Shared, so a test that stops a member starts it again."""
    hosts = list(loopback_hosts(["a", "b", "c"]).values())
    with LocalEtcd(tmp_path_factory.mktemp("etcd"), hosts) as cluster:
        yield cluster


@pytest.fixture
def etcd_settings(etcd):
    return replace(etcd.settings, prefix=f"{uuid.uuid4()}/")


@pytest.fixture
def eventually():
    """Repeats a call until it gives something true. The test's timeout ends a hopeless wait."""

    def wait(call):
        while True:
            try:
                if result := call():
                    return result
            except RegistryUnavailable:
                pass
            time.sleep(0.05)

    return wait


@pytest.fixture
def disk_full_at():
    """Makes the kernel refuse to grow any file past a size, with a short write first."""

    @contextlib.contextmanager
    def limited(size):
        before = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (size, before[1]))
        try:
            yield
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, before)

    return limited

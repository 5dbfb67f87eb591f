"""What both registries promise."""

import multiprocessing
from concurrent.futures import ThreadPoolExecutor

import pytest

from splitlap.errors import UserError
from splitlap.storage.registry import Entry, RegistrySettings, open_registry

LONG = 600


@pytest.fixture(params=["sqlite", "etcd"])
def settings(request, tmp_path):
    if request.param == "etcd":
        return request.getfixturevalue("etcd_settings")
    return RegistrySettings(path=str(tmp_path / "registry.sqlite"))


@pytest.fixture
def registry(settings):
    return open_registry(settings)


def count_up(registry, times):
    while times:
        entry = registry.get("count") or Entry(b"0", 0)
        times -= bool(registry.swap("count", entry.revision, b"%d" % (int(entry.value) + 1)))


@pytest.mark.parametrize("value", [b"", bytes(range(256)), b"\n" * 500_000], ids=len)
def test_a_value_comes_back_unchanged_until_deleted(registry, settings, value):
    assert registry.get("key") is None
    registry.put("key", b"older")
    registry.put("key", value)
    assert open_registry(settings).get("key").value == value
    registry.delete("key")
    registry.delete("key")
    assert registry.get("key") is None


def test_a_scan_takes_its_prefix_literally(registry):
    keys = ["a%/1", "a%/müller's", "a%/\U0010ffff", "A%/1", "ab/1", "a%0"]
    for key in keys:
        registry.put(key, key.encode())
    assert {key: entry.value.decode() for key, entry in registry.scan("a%/").items()} == {
        key: key for key in keys[:3]
    }
    assert registry.scan("").keys() == set(keys)


def test_a_swap_needs_the_current_revision(registry):
    first = registry.swap("key", 0, b"first")
    assert registry.swap("key", 0, b"first") is None
    second = registry.swap("key", first, b"second")
    assert second > first
    assert registry.swap("key", first, b"stale") is None
    assert registry.get("key") == Entry(b"second", second)


def test_a_revision_is_not_used_again_after_a_deletion(registry):
    old = registry.swap("key", 0, b"value")
    registry.delete("key")
    assert registry.swap("key", old, b"stale") is None
    assert registry.swap("key", 0, b"value") > old


def test_racing_threads_and_forks_lose_no_update(registry):
    count_up(registry, 1)
    fork = multiprocessing.get_context("fork")
    forks = [fork.Process(target=count_up, args=[registry, 3]) for _ in range(2)]
    for process in forks:
        process.start()
    with ThreadPoolExecutor() as threads:
        list(threads.map(count_up, [registry] * 2, [3] * 2))
    for process in forks:
        process.join()
    assert registry.get("count").value == b"13"


def test_a_lease_has_one_holder_until_released(registry):
    with ThreadPoolExecutor() as threads:
        (winner,) = set(threads.map(lambda name: registry.hold("leader", name, LONG), "abcd"))
    registry.release("leader", "someone else")
    assert registry.hold("leader", winner, LONG) == winner
    assert registry.holders("lead") == {"leader": winner}
    assert registry.holders("other") == registry.scan("") == {}
    registry.release("leader", winner)
    assert registry.hold("leader", "next", LONG) == "next"


def test_only_a_renewed_lease_lasts(registry, eventually):
    registry.hold("renewed", "a", 2)
    registry.hold("left", "a", 2)

    def taken_over():
        assert registry.hold("renewed", "a", 2) == "a"
        return registry.hold("left", "b", LONG) == "b"

    eventually(taken_over)
    assert registry.holders("") == {"renewed": "a", "left": "b"}


@pytest.mark.parametrize(
    "wrong",
    [
        {},
        {"path": "file", "endpoints": ("https://127.0.0.1:1",)},
        {"endpoints": ("127.0.0.1:1",)},
        {"endpoints": ("https://127.0.0.1:port",)},
        {"endpoints": ("https://127.0.0.1:1",), "ca": "not PEM"},
        {"endpoints": ("https://127.0.0.1:1",), "key": "without a certificate"},
    ],
)
def test_wrong_settings_are_named(wrong):
    with pytest.raises(UserError, match="etcd"):
        open_registry(RegistrySettings(**wrong))

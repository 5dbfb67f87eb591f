"""Which offices `clients.only` takes."""

import random

import msgspec
import pytest

from splitlap.errors import UserError
from splitlap.job import Clients, Job, Model, with_settings
from splitlap.job.selection import among, included, includes, require_matched

ALL = Job(Model("base"))
OFFICES = dict.fromkeys(["leeds-1", "leeds-2", "Leeds", "york [old]"])


def only(*patterns):
    return Job(Model("base"), clients=Clients(only=patterns))


def test_names_and_patterns():
    assert among(ALL, OFFICES) == OFFICES
    assert [*among(only("leeds*", "york [old]"), OFFICES)] == ["leeds-1", "leeds-2", "york [old]"]
    with pytest.raises(UserError, match="has 'york', which no office matches"):
        among(only("Leeds", "york"), OFFICES)


def test_an_office_that_has_since_gone_does_not_bar_a_resume():
    require_matched(only("gone", "Leeds"), OFFICES, before=only("gone"))
    with pytest.raises(UserError, match="has 'new',"):
        require_matched(only("gone", "new"), OFFICES, before=only("gone"))


def test_the_door_admits_exactly_those_that_the_leader_awaits():
    draw = random.Random(1)

    def words(count):
        return ["".join(draw.choices("aA*?[]!-", k=draw.randint(1, 4))) for _ in range(count)]

    for _ in range(200):
        job, names = only(*words(3)), words(30)
        assert included(job, names) == {name for name in names if includes(job, name)}


def test_an_office_is_not_told_who_else_is_in_the_job():
    assert b"only" not in msgspec.json.encode(only("a", "b").for_client("a"))


@pytest.mark.parametrize("value", ["[]", '[""]', "north", "[1]"])
def test_a_bad_list_is_refused(value):
    with pytest.raises(UserError, match=r"clients\.only"):
        with_settings(ALL, [f"clients.only={value}"])

"""Messages and some stored values are arrays, so a field is known only by its place."""

from pathlib import Path
from pkgutil import resolve_name

import msgspec

RELEASED = Path(__file__).with_name("places-0.3.0.txt")  # each type, and then its fields


def test_each_released_field_keeps_its_place_and_later_ones_have_defaults():
    for name, *released in map(str.split, RELEASED.read_text().splitlines()):
        fields = msgspec.structs.fields(resolve_name(f"splitlap.{name}"))
        assert [field.name for field in fields[: len(released)]] == released, name
        assert not any(field.required for field in fields[len(released) :]), name

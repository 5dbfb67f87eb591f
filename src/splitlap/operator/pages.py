"""Fills the HTML templates. Every value is escaped unless it is marked as markup."""

import os
from contextlib import suppress
from pathlib import Path

import msgspec
from jinja2 import Environment, PackageLoader, StrictUndefined

from splitlap.errors import UserError

_templates = Environment(
    loader=PackageLoader("splitlap.operator"),
    autoescape=True,
    undefined=StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


def fill(template: str, **values: object) -> str:
    return _templates.get_template(template).render(values)


def require_own_report(results: Path, key: str, *beside: str) -> None:
    """A report replaces only an earlier one, which is known by `key` in its results."""
    with suppress(OSError, msgspec.DecodeError):
        if key in msgspec.json.decode(results.read_bytes(), type=dict[str, msgspec.Raw]):
            return
    for path in filter(os.path.lexists, [results, *map(results.with_name, beside)]):
        raise UserError(
            f"{path} is not from this command, and its report would overwrite it. "
            "Move it away, or give --out another folder."
        )

"""Windows has no uvloop, so tests that ask for it get Windows' own loop."""

from asyncio import run  # noqa: F401

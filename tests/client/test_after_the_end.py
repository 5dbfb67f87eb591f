"""What an office is told once the job is complete."""

import asyncio
import gc
from dataclasses import replace

import pytest
import uvloop
from test_server_generations import serve

from splitlap.client.node import run_client
from splitlap.errors import UserError
from splitlap.lab.notes import write_case_notes
from splitlap.records.snapshot import SNAPSHOT


@pytest.mark.parametrize("is_lost", [False, True])
def test_text_that_is_reread_after_the_end_is_not_called_learnt(site, is_lost):
    notes = site.folder / "few"
    write_case_notes(notes, 1, 4, seed=1)
    options = replace(site.options, data=notes)

    async def twice():
        servers = [asyncio.create_task(serve(site, f"server-{n}")) for n in range(2)]
        assert await run_client(options) == await run_client(options) == "complete"
        write_case_notes(notes / "new", 1, 4, seed=2)
        if is_lost:
            (options.folder / SNAPSHOT).unlink()
        with pytest.raises(UserError, match=r"has not learnt \d+ steps"):
            await run_client(replace(options, reread="changes"))
        assert not any(each.done() for each in servers)

    try:
        uvloop.run(twice())
    finally:
        gc.unfreeze()

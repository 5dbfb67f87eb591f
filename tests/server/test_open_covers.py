"""What a job that release 0.4.0 began still shows. It has its line in the known issues."""

import pytest
from msgspec.structs import replace
from test_cover import PHI, derived

from splitlap.job.resuming import continued

READABLE = 256  # micro-batches in a merge from which text was read. See journal/merge-cover.md


class Readable(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Readable, reason="a job's cover is fixed when it begins")
def test_a_job_that_began_before_the_upgrade_goes_on_with_merges_that_hide_its_text():
    deep = "model.client_layers=17", "model.lora_rank=16"
    assert derived(*deep).fewest_merged > READABLE
    begun = derived(*deep, facts=replace(PHI, upgraded=False))
    if continued(begun, begun).fewest_merged <= READABLE:
        raise Readable

"""Each client's rate, round trip and loss."""

import random
from collections.abc import Sequence

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job, Link


class LinkSettings(msgspec.Struct, frozen=True):
    """The rate and the loss apply each way. The rate counts packet headers too."""

    mbps: float
    rtt_ms: float
    loss_percent: float


def draw_links(job: Job, client_names: Sequence[str]) -> dict[str, LinkSettings]:
    """Draws from the job's ranges. An override leaves every other value as it was."""
    draws = random.Random(f"links {job.seed}")

    def draw(value: float | tuple[float, ...]) -> float:
        low, high = value if isinstance(value, tuple) else (value, value)
        return draws.uniform(low, high)

    local = job.local
    links = {
        name: LinkSettings(draw(local.mbps), draw(local.rtt_ms), draw(local.loss_percent))
        for name in client_names
    }
    for override in local.link:
        name = _client_of(override, client_names)
        given = {key: getattr(override, key) for key in LinkSettings.__struct_fields__}
        changes = {key: value for key, value in given.items() if value is not None}
        links[name] = msgspec.structs.replace(links[name], **changes)
    return links


def _client_of(override: Link, names: Sequence[str]) -> str:
    client = override.client
    if isinstance(client, str) and client in names:
        return client
    if isinstance(client, int) and 0 <= client < len(names):
        return names[client]
    raise UserError(
        f"[[local.link]] is for client {client!r}, which this run does not have. Give an index "
        f"from 0 to {len(names) - 1}, or a name such as {', '.join(names[:3])}."
    )

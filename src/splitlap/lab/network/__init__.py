"""Shaped links for a cluster on one machine: rate, delay, loss and cuts."""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

from splitlap.job import Job
from splitlap.lab.network.base import Direction, Network, loopback_hosts
from splitlap.lab.network.links import LinkSettings, draw_links
from splitlap.lab.network.namespaces import enter, inside

__all__ = ["Direction", "LinkSettings", "Network", "draw_links", "enter", "inside", "open_network"]


@contextmanager
def open_network(
    job: Job,
    server_names: Sequence[str],
    links: dict[str, LinkSettings],
    extra_hosts: Sequence[str] = (),
    cores: Sequence[int] | None = None,
) -> Iterator[Network]:
    """`extra_hosts` join the servers' network. The relays run on `cores`.

    Under the packet shaper the calling thread joins that network too, and leaves the machine's.
    """
    with ExitStack() as cleanup:
        if job.local.shaper == "stream":
            from splitlap.lab.network.stream import StreamNetwork

            yield StreamNetwork(cleanup, server_names, extra_hosts, links, job.seed, cores)
        elif job.local.shaper == "packet":
            from splitlap.lab.network.packet import PacketNetwork

            yield PacketNetwork(cleanup, server_names, extra_hosts, links, job, cores)
        else:
            yield Network(loopback_hosts([*server_names, *extra_hosts]))

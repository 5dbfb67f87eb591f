"""Which servers can reach each other. Two may both reach the leader and still fail to meet."""

import asyncio
from collections import Counter
from collections.abc import Collection, Mapping

from splitlap.wire.sockets import split_address

KNOCK_SECONDS = 1.5  # time for TCP to send a lost SYN once more


async def unreachable(addresses: Mapping[str, str]) -> tuple[str, ...]:
    """The names of the servers that do not take a connection from this one."""

    async def answers(address: str) -> bool:
        try:
            async with asyncio.timeout(KNOCK_SECONDS):
                _, writer = await asyncio.open_connection(*split_address(address))
        except OSError:
            return False
        writer.close()
        return True

    answered = await asyncio.gather(*map(answers, addresses.values()))
    return tuple(name for name, reached in zip(addresses, answered, strict=True) if not reached)


def left_out(unreached: Mapping[str, Collection[str]]) -> dict[str, list[str]]:
    """Servers without which no link is broken, each with those that it is cut from."""
    broken = {frozenset((one, other)) for one in unreached for other in unreached[one]}
    out = {}
    while broken:
        counts = Counter(name for link in broken for name in link)
        worst = max(counts, key=lambda name: (counts[name], name))
        out[worst] = sorted(name for link in broken if worst in link for name in link - {worst})
        broken = {link for link in broken if worst not in link}
    return out

"""How long a server goes on without the registry.

- It misses revocations, so after a few seconds it serves no office until it has read the roster.
- If no server of the generation can reach it, none could save or lead any better. So they ride out
  the outage together: the open checkpoint waits, and its compare-and-swap still fences it.
- A server that lacks it while another has it is cut off after a few seconds.
"""

from math import inf

from splitlap.protocol.failover_messages import View

REGISTRY_SILENCE_SECONDS = 12.0
STALE_VIEW_SECONDS = 4.0  # a call that hangs shows in this long before it fails
OUTAGE_SECONDS = 300.0
CUT_OFF_DRAIN_SECONDS = 20.0  # for the others to save the work of a follower that is cut off
OLD_VIEW = "this server has had no news of the registry for too long"
NO_WITNESS = "no other server answers, so this one may have been revoked"


def has_registry(view: View, now: float) -> bool:
    return not view.obstacle and now - view.seen_at < STALE_VIEW_SECONDS


def knows_roster(seen_at: float, now: float) -> bool:
    """Tells whether a server that read the registry then may still serve offices."""
    return now - seen_at < REGISTRY_SILENCE_SECONDS


def needs_witness(servers: int) -> bool:
    """Tells whether offices train only on a second server's word.

    Only that one would tell of the first one's revocation. But two must bear the loss of either.
    """
    return servers > 2


def seconds_to_ride(view: View, now: float) -> float:
    return view.seen_at + OUTAGE_SECONDS - now


class Outage:
    def __init__(self) -> None:
        self.shared_at = -inf  # when its generation was last known to be riding out an outage
        self.in_touch: set[str] = set()  # a leader's followers that have the registry

    def may_ride(self, view: View, together: int, now: float) -> bool:
        """Tells whether a leader, with that many servers in all, may ride out this outage."""
        is_shared = not (has_registry(view, now) or self.in_touch)
        return is_shared and 2 * together > len(view.alive) and seconds_to_ride(view, now) > 0

    def is_cut_off(self, view: View, now: float) -> bool:
        """Goes by the view's age alone, since a look that hangs names no obstacle."""
        return self._is_long(view.seen_at, now)

    def cannot_commit(self, view: View, now: float) -> bool:
        """Tells whether commits have been failing for too long, and another server's might not.

        Its reads and its small renewals of the lease may still get through.
        """
        since = view.unwritten_since
        return since is not None and not view.is_full and self._is_long(since, now)

    def _is_long(self, since: float, now: float) -> bool:
        return now - max(since, self.shared_at) > REGISTRY_SILENCE_SECONDS

"""Keeps an office's connection from one generation to the next.

1. When a generation ends, the server sends `Regroup`, and ignores all that comes before the answer.
2. The office ends its session as if the connection had broken, and answers. It sends nothing more
   of that session, and then begins the next as on a new connection.
3. The server lets it wait for the next generation, unless that will begin without this server.
"""

ANSWER_SECONDS = 5.0  # with more tensors in the way, a new connection is quicker
HELLO_WAITS_SECONDS = 8.0  # for a generation; then the office tries another server
KEPT_WAITS_SECONDS = 35.0  # the longest regrouping
BEGIN_SECONDS = 1.0  # by which the registry may show a generation before its leader's word comes
CUT_OFF_SECONDS = 3.0  # since the registry last answered


def may_wait(waited: float, is_kept: bool, is_in_touch: bool, left_out: float) -> bool:
    """Tells whether an office should go on waiting for this server to become a member.

    `left_out` counts the seconds from when the others were seen to have begun without it.
    """
    if not is_in_touch:  # without the registry no generation can begin here, but elsewhere one may
        return False
    if is_kept:
        return waited < KEPT_WAITS_SECONDS and left_out < BEGIN_SECONDS
    return waited < HELLO_WAITS_SECONDS and not left_out

"""Limits how far one office's claimed size can slow the data plan's clock.

Nobody can check a claim, and an office that really is large must set the pace. So the plan believes
a few times the others' text at first, and more for each micro-batch that is delivered. It always
believes in more than has come, so nobody runs dry before an honest office does.
"""

BELIEVED_AT_FIRST = 5  # micro-batches in the whole job, for each one outside the largest office
BELIEVED_FOR_EACH_DONE = 4


def believed_left(total: int, largest: int, done: int) -> float:
    """Returns the share of the job that may be taken as left, or 1 if every claim is believed."""
    first, growth = BELIEVED_AT_FIRST * (total - largest), BELIEVED_FOR_EACH_DONE
    if not 0 < first < total:
        return 1
    # Each micro-batch takes the clock down by its share of the work that is believed to be left.
    in_doubt = min(done, (total - first) / (1 + growth))
    share: float = (1 + growth * in_doubt / first) ** (-1 / growth)
    return share * max(0, total - done) / (total - in_doubt)

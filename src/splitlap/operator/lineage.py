"""What each office has taught a checkpoint and its ancestors, for a job that goes on from it."""

from splitlap.job import SHORT_DIGEST, Job, Taught
from splitlap.protocol.ledger import ADDED_FROM, Account, Record, all_numbers
from splitlap.protocol.ranges import Ranges


def taught_to(record: Record, job: Job) -> tuple[Taught, ...]:
    """An office that saved nothing in this job keeps the account that it had before it."""
    taught = {each.client: each for each in job.model.start_taught or ()}
    for client, account in record.accounts.items():
        if account.saved.edges:
            taught[client] = Taught(
                client=client,
                start=(job.model.start_digest or "")[:SHORT_DIGEST],
                snapshot=account.digest[:SHORT_DIGEST],
                reread="".join(account.rereads.digests[-1:]),
                saved=_first_epoch(account).edges,
            )
    return tuple(taught[client] for client in sorted(taught))


def _first_epoch(account: Account) -> Ranges:
    """Returns the indices that are saved. Withdrawn ones hold no text, and only fill the gaps."""
    done, first = account.saved | account.rereads.withdrawn, Ranges.below(account.per_epoch)
    added = done & all_numbers(account.per_epoch, account.rereads.added, 1) - first
    return done & first | Ranges(tuple(x - ADDED_FROM + account.per_epoch for x in added.edges))

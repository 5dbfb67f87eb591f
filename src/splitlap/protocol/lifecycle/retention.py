"""Which copies of checkpoints may be deleted. Every removal of one asks `may_delete`.

A stray is a copy that the registry does not list, and that may hold saved work all the same. It
stays until the operator removes it.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.lifecycle.state import Commit, Kept, KeptJob, Reference, copy_name, having

Found = Mapping[str, Collection[Reference]]  # the copies in a folder, by job


class Holding(Struct, frozen=True):
    """What the holder of a folder knows of one job."""

    commit: Commit
    strays: Collection[Reference] = ()
    has_newest: bool = True  # or knows who has
    needs_room: bool = False


def may_delete(state: Holding, copy: Reference) -> bool:
    """Decides by the copy's name alone, which is all that is known of one that cannot be read."""
    commit, newest = state.commit, state.commit.newest
    if among([copy], [*(each.reference for each in commit.checkpoints), *state.strays]):
        return False
    if among([copy], commit.lost):
        return False  # which means only that it has not been found yet
    if _was_left_out(copy, commit):
        return False  # even if it was out of sight when the folder's strays were counted
    if commit.final is not None and not state.needs_room:
        return False  # so that the folder can be copied
    if newest and copy.number <= newest.number and not state.has_newest:
        return False  # back with an old folder, it may have the last copies that are left
    is_passed = newest and (copy.number, copy.generation) <= (newest.number, newest.generation)
    return bool(is_passed) or copy.generation < commit.generation  # else it may yet be committed


def may_give_up(commit: Commit, pinned: Collection[int]) -> list[Kept]:
    """Lists the pinned checkpoints that the job can go on without, if no server has them."""
    older = (each for each in commit.checkpoints[:-1] if each.reference not in commit.awaited)
    return [each for each in older if each.reference.number in pinned]


def may_take_back(commit: Commit) -> list[Reference]:
    """Lists the lost checkpoints that count again if a good copy turns up.

    A step back may have given up any that came before it.
    """
    since = commit.restores[-1].generation if commit.gone_back_to and commit.restores else 0
    start, listed = commit.start, {each.number for each in commit.checkpoints}
    earlier = (each for each in commit.lost if start and each.number < start.number)
    return [each for each in earlier if each.generation > since and each.number not in listed]


def must_hold(commit: Commit, kept: Kept, server: str) -> bool:
    """Tells whether a server keeps a copy. Once a job has ended, any may be the last left up."""
    return commit.final is not None or server in kept.holders


def pinned_by_salvage(commit: Commit) -> set[int]:
    """Lists the checkpoints that the last leader may have been judging, or had later scores for."""
    return {*commit.spared, *(each.number for each in commit.checkpoints[-1:])}


def only_on(
    server: str, copies: Iterable[Reference], census: Mapping[str, frozenset[str]]
) -> list[Reference]:
    """Keeps those of a server's copies that its revocation would strand."""
    return [each for each in copies if {*having(census, each)} <= {server}]


def is_newer(copy: Reference, commit: Commit) -> bool:
    """Tells whether no generation that this record knows of can have written the copy."""
    return copy.number > commit.next_checkpoint or copy.generation > commit.generation


def left_on_server(
    found: Found,
    old: Sequence[KeptJob],
    new: Sequence[KeptJob],
    was_away: bool,
    unannounced: Collection[Reference] = (),
) -> set[Reference]:
    """Finds what a server's new record may have left behind. The current job comes last in each.

    It led the `unannounced` checkpoints, and saw no commit of them, so none was ever called saved.
    """
    if not old or old[-1].commit.recovered_at != new[-1].commit.recovered_at:
        listed = {kept.reference for job in old for kept in job.commit.checkpoints}
        return listed.union(*found.values())
    left = _newly_lost(old, new)
    for seen, commit in _then_and_now(old, new):
        descends = commit.descends_from(seen)
        # Only a new checkpoint pushes out an old one. A recovery from a backup lists fewer without.
        if commit.next_checkpoint == seen.next_checkpoint or not descends:
            left |= {kept.reference for kept in seen.checkpoints}
        if not descends:  # servers that knew no better have saved past it, on an outdated registry
            left |= {x for x in found.get(seen.job, ()) if x.number <= seen.next_checkpoint}
        if was_away or commit.restores != seen.restores:
            unsaved = unannounced if commit.restores == seen.restores else ()
            copies = without(found.get(seen.job, ()), unsaved)
            left |= {each for each in copies if _may_be_lost(each, seen, commit)}
    return left


def left_in_backup(found: Found, old: Sequence[KeptJob], new: Sequence[KeptJob]) -> set[Reference]:
    """Finds what a backup's new record may have left behind.

    A backup gives up a checkpoint only for one that came by way of it.
    """
    if not old:
        return set().union(*found.values())
    return _newly_lost(old, new) | {
        kept.reference
        for seen, commit in _then_and_now(old, new)
        for kept in seen.checkpoints
        if not commit.descends_from(seen, kept.reference)
        # A recovery may have left out the best, which no later one has then beaten.
        or (commit.recovered_at != seen.recovered_at and kept.number in pinned_by_salvage(seen))
        or (commit.restores != seen.restores and seen.is_unjudged)
    }


def strays_after(
    before: Collection[Reference], left: Collection[Reference], new: Sequence[KeptJob]
) -> tuple[Reference, ...]:
    """Adds what was left behind to a folder's strays, and takes out what is accounted for.

    One that is not in the folder counts too, since its disk may only be unmounted.
    """
    listed = [kept.reference for job in new for kept in job.commit.checkpoints]
    listed += [each for job in new for each in job.commit.superseded]
    return *without(before, listed), *sorted(without(left, [*listed, *before]), key=copy_name)


def among(copies: Iterable[Reference], others: Iterable[Reference]) -> list[Reference]:
    """Keeps the copies that have the name of one of `others`."""
    names = set(map(copy_name, others))
    return [each for each in copies if copy_name(each) in names]


def without(copies: Collection[Reference], others: Iterable[Reference]) -> list[Reference]:
    same = among(copies, others)
    return [each for each in copies if each not in same]


def _was_left_out(copy: Reference, commit: Commit) -> bool:
    """Tells whether the copy is from before the last recovery, which did not list it.

    Nothing shows that the job came by way of it, so it may be all that is left of another history.
    """
    last = commit.restores[-1] if commit.restores else None
    if last is None or last.listed is None:
        return False
    return copy.generation <= last.generation and not among([copy], last.listed)


def _newly_lost(old: Sequence[KeptJob], new: Sequence[KeptJob]) -> set[Reference]:
    """Finds the checkpoints that have just been marked as lost, whose copies must stay.

    Part of a damaged copy may be of use, and a backup or a returning disk may have it whole.
    """
    return {x for seen, commit in _then_and_now(old, new) for x in {*commit.lost} - {*seen.lost}}


def _may_be_lost(copy: Reference, seen: Commit, commit: Commit) -> bool:
    """Tells whether an unlisted copy may hold saved work.

    A server may have lost sight of the registry just after a commit, which a restore undid. Nothing
    tells that from a copy that was never committed.
    """
    if _was_left_out(copy, commit):
        return True
    if copy.number < seen.next_checkpoint or copy.generation < seen.generation:
        return False
    return not commit.descends_from(replace(seen, checkpoints=(Kept(copy, ()),)).after(seen))


def _then_and_now(old: Sequence[KeptJob], new: Sequence[KeptJob]) -> list[tuple[Commit, Commit]]:
    now = {job.commit.job: job.commit for job in new}
    return [(job.commit, now.get(job.commit.job, Commit())) for job in old]

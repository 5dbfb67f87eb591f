"""Checks a job's event logs and checkpoints against each promise."""

import sqlite3
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import closing

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.operator.audit.history import History
from splitlap.operator.audit.logs import BEFORE_ROUNDS, Event, Evidence, LogReader
from splitlap.operator.audit.replay import Replay
from splitlap.operator.audit.report import Report, listed, named
from splitlap.operator.audit.spool import Spool
from splitlap.operator.audit.sums import check_sums
from splitlap.protocol.ledger import Record, all_numbers
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import Ending
from splitlap.storage.commit import Restore

ENDS_AT_REST = ("complete", "incomplete", "limit", "stopped")


def audit_events(
    logs: Mapping[str, Iterable[Event]],
    job: Job,
    records: Iterable[Record] = (),
    *,
    ending: Ending | None = None,
    roster: Iterable[str] = (),
    partial: Collection[str] = (),
    filled: Collection[str] = (),
    per_epoch: Mapping[str, int] | None = None,
    gone_back_to: Collection[int] = (),
    restores: Sequence[Restore] = (),
) -> Report:
    """Reads each node's events once, in their order.

    `records` are committed checkpoints, the newest among them. `roster` names the clients that
    stayed, `partial` the nodes whose logs have lost their oldest events, and `filled` those whose
    logs may lack any. `per_epoch` is the number of micro-batches of clients that no record has.
    `gone_back_to` are the checkpoints to which the operator has taken the job back, and `restores`
    are all its recoveries.
    """
    report = Report()
    kept = sorted(records, key=lambda record: record.number)
    kept = [record for record in kept if record.number]
    recorded = {name: a.per_epoch for record in kept for name, a in record.accounts.items()}
    sizes = {**(per_epoch or {}), **recorded}
    try:
        with closing(Spool()) as spool:
            evidence = Evidence(spool, sizes, set(partial), filled, restores)
            _read(logs, evidence, report)
            history = History(evidence, kept, job.train.bound, report)
            history.check(kept[-1].number if kept else None, gone_back_to)
            Replay(history).check()
            check_sums(spool, report)
    except sqlite3.OperationalError as error:
        raise UserError(
            f"the audit cannot use its temporary file ({error}). Set TMPDIR to a folder with room."
        ) from error
    _check_fresh(evidence, history, report)
    _check_accepted(evidence, job, ending, report)
    newest = kept[-1] if kept else Record()
    if ending == "complete":
        _check_complete(newest, job, list(roster) or list(newest.accounts), report)
    report.counts.update(
        generations=len(history.chains), checkpoints=len(history.checkpoints), saved=newest.saved
    )
    _name_gaps(evidence, logs.keys(), report)
    _name_offices(newest, evidence, report)
    _check_withdrawn(newest, evidence, history.has_every_leader, report)
    return report


def _read(logs: Mapping[str, Iterable[Event]], evidence: Evidence, report: Report) -> None:
    for node, events in logs.items():
        try:
            LogReader(node, evidence, report).read(events)
        except (KeyError, TypeError, ValueError, AttributeError, OverflowError) as error:
            raise UserError(
                f"{node}'s log has a line that no node writes ({error!r}). "
                "Restore the log from a backup."
            ) from error


def _check_fresh(evidence: Evidence, history: History, report: Report) -> None:
    for number, chain in history.chains.items():
        age, what = evidence.generations[number].oldest
        report.counts["oldest"] = max(report.counts["oldest"], age)
        if age > chain.bound:
            report.violate("fresh", f"{what}, above K = {chain.bound}.")


def _check_accepted(evidence: Evidence, job: Job, ending: Ending | None, report: Report) -> None:
    """A server that dies cannot report its work. That ends its generation, but never the job."""
    last = max(evidence.generations, default=0)
    budgets = []
    for number, generation in evidence.generations.items():
        budgets += [line.get("budget_bytes") for line in generation.resumes.values()]
        for server, trips in generation.unended.items():
            if number == last and ending in ENDS_AT_REST and server not in evidence.holed:
                for trip in trips:
                    report.violate("accepted", f"{server} accepted {trip}, and never ended it.")
            else:
                report.counts["died"] += len(trips)
    budget = max(filter(None, budgets), default=int(job.server.memory_mib * 2**20))
    for server, peak in evidence.peak_held.items():
        if peak > budget:
            report.violate("accepted", f"{server} held {peak:,} bytes of a budget of {budget:,}.")


def _check_complete(record: Record, job: Job, clients: list[str], report: Report) -> None:
    report.counts["complete"] = len(clients)
    for client in clients:
        if (account := record.accounts.get(client)) is None:
            report.violate("complete", f"The job is called complete with nothing of {client}.")
            continue
        if account.rereads.pending:
            report.violate("complete", f"The job is called complete while {client} prepares text.")
        due = all_numbers(account.per_epoch, account.rereads.added, job.train.epochs)
        excused = account.retired | account.rereads.withdrawn
        if (missing := due - (account.server_set & account.client_set) - excused).edges:
            message = f"The job is called complete without {named(missing)} of {client}."
            report.violate("complete", message)


def _check_withdrawn(record: Record, evidence: Evidence, is_whole: bool, report: Report) -> None:
    """Only an office may withdraw its text, and none of that may be learnt afterwards.

    Only a leader logs a reread, so `is_whole` says whether every leader's log is here.
    """
    for client, account in record.accounts.items():
        withdrawn = account.rereads.withdrawn
        report.counts["withdrawn"] += len(withdrawn)
        if (learnt := withdrawn & account.client_set).edges:
            report.violate("complete", f"{named(learnt)} of {client} was withdrawn, and learnt.")
        if (unasked := withdrawn - evidence.withdrawn[client]).edges and is_whole:
            report.violate("complete", f"{named(unasked)} of {client} is withdrawn, by no reread.")
        elif unasked.edges:
            report.pass_over(f"Whether {client} asked for its withdrawals: a leader's log is gone.")


def _name_offices(record: Record, evidence: Evidence, report: Report) -> None:
    """An office's side is checked only where its own log has the steps that were saved."""
    logged: dict[str, Ranges] = defaultdict(Ranges)
    for life in evidence.lives:
        if not life.in_doubt:
            logged[life.client] |= life.applied
    taught = (each for each in record.accounts.items() if each[1].saved.edges)
    saved = {name: each.client_set & BEFORE_ROUNDS for name, each in taught}  # those have no step
    absent = sorted(name for name in saved if not logged[name].edges)
    partly = sorted(n for n in saved.keys() - absent if (saved[n] - logged[n]).edges)
    report.counts.update(offices=len(saved), checked=len(saved) - len(absent) - len(partly))
    if absent:
        cure = "Each can write one with `splitlap ledger`, to be put in nodes/."
        report.pass_over(f"These offices' own steps, with no ledger: {', '.join(absent)}. {cure}")
    if partly:
        report.pass_over(f"Some of these offices' own steps, not in a ledger: {', '.join(partly)}.")


def _name_gaps(evidence: Evidence, nodes: Collection[str], report: Report) -> None:
    lines = (line for each in evidence.generations.values() for line in each.resumes.values())
    absent = {name for line in lines for name in line.get("members", ())} - set(nodes)
    if absent:
        report.pass_over(f"The work of {listed(absent)}: no log is here.")
    if numbers := evidence.replaced_checkpoints:
        first, last = min(numbers), max(numbers)
        which = f"checkpoints {first} to {last}" if first < last else f"checkpoint {first}"
        report.pass_over(f"The steps that a restore gave up, which had been saved as {which}.")
    if partial := evidence.partial:
        cause = "old events were deleted to bound the log, or a disk was full or was restored"
        report.pass_over(f"Part of the work of {listed(partial)}: {cause}.")
    report.has_gaps = bool(absent or partial or report.counts["unlogged"])
    if count := report.counts["unlogged"]:
        report.pass_over(f"{count:,} entries in the checkpoints' ledgers: no log has them.")
    if report.counts["client apply"] and not report.counts["adopt"]:
        report.pass_over("Whether all offices got the same shared block: no log has its digest.")
    unseen = "what the optimizer made of each sum" if report.counts["sums"] else "the weights"
    unseen = "each step's direction" if report.counts["weights"] else unseen
    report.pass_over(f"What crossed the network, and {unseen}: these logs cannot show either.")

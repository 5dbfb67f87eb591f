"""The leader's state as the operator sees it."""

from statistics import median

from splitlap.protocol.evaluation import History
from splitlap.protocol.leader import Leader
from splitlap.protocol.ledger import Account
from splitlap.protocol.status import (
    ClientLoad,
    ClientStatus,
    ServerLoad,
    ServerStatus,
    Stage,
    Status,
)

BUSY_SERVERS = 0.85
NAMES_SHOWN = 5


def overview(leader: Leader, tokens_per_second: float, progress_per_second: float) -> Status:
    reports, owners = leader.placement.reports, leader.directory.owners
    loads = {client: load for report in reports.values() for client, load in report.clients.items()}
    before, after = leader.history.before_and_after()
    ended = leader.measures.ending() is not None
    servers = [
        ServerStatus(
            server,
            sum(owner == server for owner in owners.values()),
            leader.placement.is_slow(server, leader.now),
            reports[server].load if server in reports else ServerLoad(),
        )
        for server in leader.servers
    ]
    status = Status(
        mode=leader.job.train.mode,
        notice=_notice(leader),
        leader=leader.servers[0],
        generation=leader.generation,
        version=leader.version,
        checkpoint=leader.measures.record.number,
        saved=leader.measures.saved,
        micro_batches=leader.measures.micro_batches,
        tokens_saved=leader.measures.record.tokens_saved,
        progress=leader.progress,
        seconds=leader.seconds,
        seconds_left=(1 - leader.progress) / progress_per_second
        if progress_per_second > 0
        else None,
        tokens_per_second=tokens_per_second,
        bottleneck=_bottleneck(leader, loads),
        loss_before=before,
        loss_after=after,
        losses=list(leader.history.points),
        clients=[
            _client(leader, name, loads.get(name, ClientLoad()), ended)
            for name in sorted(leader.measures.roster)
        ],
        servers=servers,
    )
    if leader.finished and leader.has_diverged:
        _go_back_to_best(status, leader.history)
    return status


def _go_back_to_best(status: Status, history: History) -> None:
    """A job that has diverged gives up its later checkpoints."""
    status.checkpoint, status.saved = history.best_checkpoint, history.best_saved
    status.tokens_saved = history.best_tokens
    losses = {point.checkpoint: point.loss for point in history.points}
    status.loss_after = losses.get(history.best_checkpoint)


def _client(leader: Leader, name: str, load: ClientLoad, ended: bool) -> ClientStatus:
    account = leader.directory.accounts.get(name, Account("", 0))
    server = leader.directory.owners.get(name)
    total = account.per_epoch * leader.job.train.epochs
    status = ClientStatus(name, "training", server, len(account.client_set), total, load)
    if name not in leader.measures.unfinished or (server and ended):
        status.state = "done"
    elif server is None:
        status.state = (
            "departed" if leader.measures.is_departed(name) else "absent" if total else "invited"
        )
    return status


def _notice(leader: Leader) -> str:
    if leader.has_diverged:
        sign = "Held-out loss rose" if leader.history.diverged else "Most offices' tensors blew up"
        good = leader.history.best_checkpoint
        return f"{sign}. Checkpoint {good} is the best: resume with a lower learning rate."
    if not leader.measures.roster:
        return "No office has been invited yet."
    absent = sorted(leader.measures.unfinished - leader.directory.owners.keys())
    if not absent:
        return ""
    names = ", ".join(absent[:NAMES_SHOWN]) + (", ..." if len(absent) > NAMES_SHOWN else "")
    invited = len(leader.measures.roster)
    return f"{len(absent)} of {invited} offices are absent with work left: {names}"


def _bottleneck(leader: Leader, loads: dict[str, ClientLoad]) -> Stage | None:
    train, reports = leader.job.train, leader.placement.reports.values()
    stages: dict[str, dict[Stage, float]] = {
        client: {
            "client compute": load.compute_seconds,
            "upload": load.upload_seconds,
            "download": load.download_seconds,
            "round trips": 2 * load.rtt_seconds / train.most_in_flight,
        }
        for client, load in loads.items()
        if load.compute_seconds
    }
    if not stages:
        return None
    if median(report.load.busy_share for report in reports) > BUSY_SERVERS:
        return "servers"
    offices = list(stages)
    if not train.has_limit:  # the job ends with the one that needs longest
        offices = [max(stages, key=lambda c: leader.measures.share_of(c) * max(stages[c].values()))]
    return max(stages[offices[0]], key=lambda stage: median(stages[c][stage] for c in offices))

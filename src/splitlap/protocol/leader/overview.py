"""The leader's state as the operator sees it."""

from statistics import median

from msgspec.structs import replace

from splitlap.job.choices import choices
from splitlap.protocol.evaluation import FINAL_NATS, History
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.findings import by_office, in_doubt
from splitlap.protocol.ledger import Account
from splitlap.protocol.round_gains import undone
from splitlap.protocol.status import (
    ClientLoad,
    ClientStatus,
    ServerLoad,
    ServerStatus,
    Stage,
    Status,
)
from splitlap.protocol.waits import BUSY_SERVERS, IDLE_OFFICE, tier_bottleneck
from splitlap.text import duration, first_few


def overview(leader: Leader, tokens_per_second: float, progress_per_second: float) -> Status:
    reports, owners = leader.placement.reports, leader.directory.owners
    loads = {client: load for report in reports.values() for client, load in report.clients.items()}
    ended = leader.measures.ending() is not None
    model, record = leader.handover, leader.measures.record
    standings, verdict = leader.evaluator.standings(), ""
    scored, marked = record.number, leader.history.latest_checkpoint
    if leader.finished and (leader.has_diverged or 0 < model.number < record.number):
        scored = marked = model.number
    before, after = leader.history.before_and_after(scored)
    if leader.finished and model.number:
        last = replace(record.candidate, number=record.number)
        chosen = last if model.number == record.number else leader.history.row(model.number)
        standings = leader.history.standings(chosen.same_as or chosen.number)
        verdict = by_office(leader.history, chosen)
    if model.is_doubted:
        verdict = f"{in_doubt(model, leader.job, leader.finished)} {verdict}"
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
        model=leader.job.model.name,
        has_limit=leader.job.train.has_limit,
        chosen=choices(leader.job),
        is_doubted=model.is_doubted,
        notice=f"{verdict.strip()} {_notice(leader)}".strip(),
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
        model_checkpoint=model.number if leader.finished else 0,
        loss_before=before,
        loss_after=after,
        losses=list(leader.history.points),
        scores=leader.evaluator.scorecards(marked),
        clients=[
            _client(leader, name, name in loads, ended)
            for name in sorted(leader.measures.roster | leader.directory.accounts.keys())
        ],
        servers=servers,
    )
    befores, afters = leader.history.befores, leader.history.afters(scored)
    for office in status.clients:
        office.loss_before, office.loss_after = befores.get(office.name), afters.get(office.name)
        office.answers = standings.get(office.name)
    if leader.finished and leader.has_diverged:
        _go_back_to_best(status, leader.history)
    return status


def _go_back_to_best(status: Status, history: History) -> None:
    """Gives a job that has diverged the counts of the checkpoint that it hands over."""
    best = history.row(history.best_checkpoint)
    status.checkpoint, status.saved, status.tokens_saved = best.number, best.saved, best.tokens
    is_known = best.steps or not best.saved  # release 0.1.0 kept only the sum
    for office in status.clients:
        office.loss_after = None
        office.saved = best.steps.get(office.name, 0) if is_known else office.saved


def _client(leader: Leader, name: str, has_work: bool, ended: bool) -> ClientStatus:
    account = leader.directory.accounts.get(name, Account("", 0))
    server = leader.directory.owners.get(name)
    total = account.total(leader.job.train.epochs)
    kept = leader.measures.record.accounts.get(name, Account("", 0))
    suspect = leader.directory.suspects.get(name)
    load = leader.placement.loads.get(name, ClientLoad())
    status = ClientStatus(name, "training", server, len(kept.saved), total, load)
    status.retired, status.fault = len(kept.retired), suspect.reason if suspect else ""
    is_pupil = leader.measures.is_in_round and name in leader.rounds.pupils
    is_due = name in leader.measures.unfinished or name in leader.measures.owing_rounds or is_pupil
    if name not in leader.measures.roster:
        status.state = "removed"
    elif not is_due or (server and ended):
        status.state = "done"
    elif server is None and suspect:
        grace = leader.measures.attendance.grace_left(name)
        status.state = "paused"
        status.grace_seconds_left = min(grace, max(0, suspect.awaited_until - leader.now))
    elif server is None and (grace := leader.measures.attendance.grace_left(name)):
        status.state, status.grace_seconds_left = "absent" if total else "invited", grace
    elif server is None:
        status.state, status.grace_seconds_left = "departed", 0
    elif leader.measures.started_at is None:
        status.state = "ready"
    elif not has_work and (name in leader.plan.waiting or (leader.plan.keep and status.saved)):
        status.state = "waiting"
    return status


def _rounds(leader: Leader) -> str:
    if leader.finished:
        return ""
    pupils = [office for office in leader.rounds.pupils if office in leader.directory.owners]
    if leader.measures.is_in_round and pupils:
        names = first_few(pupils)
        return f"These offices teach their chats again, since some answers are wrong: {names}."
    if owing := sorted(leader.measures.owing_rounds):
        return (
            f"Training is over, and the job waits for {first_few(owing)} to check their answers, "
            "and teach any wrong ones again. `splitlap dismiss` ends the wait."
        )
    return ""


def _awaited_idle(leader: Leader) -> str:
    if not leader.finished and (owing := sorted(leader.measures.owing_scores)):
        return (
            "Training is over, and to see that the model has forgotten nobody, the job waits for "
            f"held-out scores from {first_few(owing)}. `splitlap dismiss` ends the wait."
        )
    return ""


def _divergence(leader: Leader) -> str:
    rose, good = leader.evaluator.loss_rose, leader.history.best_checkpoint
    first = "starting" if leader.job.model.start_from else "base"
    best = f"Checkpoint {good} is the best" if good else f"No checkpoint beat the {first} model"
    epochs = " or fewer epochs" if rose and leader.job.train.epochs > 1 else ""
    last = leader.measures.record.number
    parts = [
        "Held-out loss rose." if rose else "Most offices' tensors blew up.",
        f"{best}: resume with a lower learning rate{epochs}.",
        f"`export --checkpoint last` still gives checkpoint {last}." if last != good else "",
        _latecomers(leader),
        _forgetting(leader) if rose else "",
    ]
    return " ".join(filter(None, parts))


def _notice(leader: Leader) -> str:
    if leader.has_diverged:
        return _divergence(leader)
    if not leader.measures.roster:
        return "No office has been invited yet."
    measures, suspects = leader.measures, leader.directory.suspects
    paused = [f"{name} ({suspects[name].reason})" for name in suspects if name in measures.roster]
    accounts = measures.record.accounts.items()
    retired = [f"{len(each.retired)} of {name}" for name, each in accounts if each.retired.edges]
    gone = {name: len(each.rereads.withdrawn) for name, each in accounts}
    withdrawn = [f"{count} of {name}" for name, count in gone.items() if count]
    model = leader.handover
    goes_back = model.number != measures.record.number and not model.stands_in
    parts = [
        _awaited_idle(leader),
        _rounds(leader),
        f"Paused as faulty: {first_few(sorted(paused))}." if paused else "",
        f"Micro-batches retired: {first_few(sorted(retired))}." if retired else "",
        f"Micro-batches withdrawn: {first_few(sorted(withdrawn))}." if withdrawn else "",
        _shortfall(leader) if leader.finished else "",
        _latecomers(leader),
        _non_scorers(leader) if leader.finished else "",
        _without_history(leader) if leader.finished else "",
        _forgetting(leader) if leader.finished and goes_back and not model.is_doubted else "",
        _unreached(leader),
        _absences(leader),
    ]
    return " ".join(filter(None, parts))


def _shortfall(leader: Leader) -> str:
    history, last = leader.history, leader.measures.record.number
    weights = leader.measures.record.weights_from
    model = leader.handover.number
    if leader.handover.stands_in:
        losers = undone(history.checks, history.row(model).same_as or model, weights)
        return (
            f"Later rounds gained nothing, and undid answers of {first_few(losers)}, which others "
            f"may contradict. So checkpoint {model} is the one that is handed over."
        )
    best = model if model != last else 0
    is_by_few = history.heeds_doubt and history.judged < weights
    if model != last and (is_by_few or not model):
        other, given = (f"checkpoint {best}", "that one") if best else ("the base model", "none")
        return (
            "Too few offices scored the last checkpoint to judge it, but those find it worse than "
            f"{other}, by {history.doubt:.2f}, so {given} is handed over. "
            "`export --checkpoint last` gives the last."
        )
    if best:
        return (
            f"Checkpoint {best} has a lower held-out loss than checkpoint {history.judged}, by "
            f"{history.rise:.2f}, so it is the one that is handed over."
        )
    if history.doubt > FINAL_NATS and history.best_checkpoint and history.latest:
        return (
            "Too few offices scored the last checkpoint to judge it, but those find it worse than "
            f"checkpoint {history.best_checkpoint}, which `export --checkpoint best` gives."
        )
    before, after = history.before_and_after(last)
    is_worse = last and history.began_untrained and before and after and after > before
    scorers = f"{len(history.latest)} of {len(leader.measures.roster)} offices scored it"
    if is_worse:
        return f"The held-out loss is higher than before training ({scorers})."
    is_unjudged = history.is_unchecked or (history.latest_is_open and history.judged != last)
    if (
        is_unjudged
        and 0 < last == leader.evaluator.scored_last
        and history.points
        and history.batches
    ):
        if 2 * len(history.latest) > len(leader.measures.roster):
            scorers = "too few offices could compare it with the best"
        return f"The last checkpoint is unchecked ({scorers}). `resume` asks again."
    job, marks = leader.job, history.marks.get(last, {}).values()
    is_scored = history.points or any(each.feedback and each.taught for each in marks)
    if last and job.train.scored_batches and not (is_scored or history.has_unlearnt(last)):
        text = "is new to the starting model" if job.model.start_from else "it did not train on"
        return (
            f"The model is unchecked: no office scored text that {text}. "
            "Use `evaluate` on new files before you use it."
        )
    return ""


def _non_scorers(leader: Leader) -> str:
    if not (leader.job.model.start_from and (names := list(leader.history.non_scorers))):
        return ""
    who = first_few(names)
    return f"These had no vote, for lack of text surely new to the starting model: {who}."


def _without_history(leader: Leader) -> str:
    first = leader.history.first.items()
    if not (names := sorted(name for name, sums in first if sums.base and not sums.has_record)):
        return ""
    return (
        "These have no record of what they taught the starting model, so they could end the job "
        f"only with a loss above the base model's: {first_few(names)}."
    )


def _latecomers(leader: Leader) -> str:
    model, history = leader.handover, leader.history
    if not (leader.finished and model.latecomers):
        return ""
    lack = f"lacks far more of the answers or steps of {first_few(list(model.latecomers))}"
    if model.number != leader.measures.record.number and not model.stands_in:
        return f"Checkpoint {model.number} {lack}."
    return (
        f"Other offices score checkpoint {history.best_checkpoint} better, by "
        f"{max(history.rise, history.doubt):.2f}, but it {lack}. So the model is a later one. "
        "`export --checkpoint best` gives the other."
    )


def _forgetting(leader: Leader) -> str:
    """Words the notice that a rise may be only the starting model's forgetting.

    No office knows what the others taught, and some not even what they did themselves.
    """
    if not leader.job.model.start_from:
        return ""
    names = sorted(leader.history.forgetters)
    text = f"the held-out text of {first_few(names)}" if names else "that held-out text"
    return (
        f"If the starting model had learnt {text}, as from another office, the rise may "
        "be only its forgetting. Use `evaluate` on new files to tell."
    )


def _unreached(leader: Leader) -> str:
    """Names the offices that are here, and yet have taught nothing by the job's limit."""
    if not (leader.finished and leader.measures.ending() == "limit"):
        return ""
    measures, steps = leader.measures, leader.measures.record.steps
    names = sorted(x for x in measures.unfinished - measures.attendance.absent if not steps.get(x))
    late = sorted(filter(steps.get, leader.unheard & measures.unfinished))
    notices = {
        "The limit came before any text of these was learnt": names,
        "These saved their first step only after the limit, and taught little": late,
    }
    return " ".join(f"{words}: {first_few(each)}." for words, each in notices.items() if each)


def _absences(leader: Leader) -> str:
    attendance, invited = leader.measures.attendance, len(leader.measures.roster)
    awaited = list(filter(attendance.is_away, attendance.awaited))  # not just changing servers
    departed = list(filter(attendance.has_departed, attendance.absent))
    named = attendance.absent if leader.finished else awaited or departed
    absent = sorted(leader.measures.unfinished.intersection(named) - set(leader.directory.suspects))
    if not absent:
        return ""
    notice = f"{len(absent)} of {invited} offices are absent with work left: {first_few(absent)}"
    if leader.finished or not awaited:
        return f"{notice}."
    longest = duration(max(map(attendance.grace_left, absent)))
    kept = f", and holds back {attendance.keep:.0%} of the others' text" if attendance.keep else ""
    if leader.measures.started_at is None:
        kept = ", and trains nothing while it gathers its offices (`clients.gather_seconds`)"
    return f"{notice}. The job waits up to {longest} more{kept}. `splitlap dismiss` ends the wait."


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
    is_busy = median(report.load.busy_share for report in reports) > BUSY_SERVERS
    in_tier = tier_bottleneck(is_busy, [report.waits for report in reports])
    if is_busy:
        return in_tier
    offices = list(stages)
    if not train.has_limit:  # the job ends with the one that needs longest
        offices = [max(stages, key=lambda c: leader.measures.share_of(c) * max(stages[c].values()))]
    seconds, stage = max((median(stages[c][x] for c in offices), x) for x in stages[offices[0]])
    is_idle = seconds < IDLE_OFFICE * median(loads[client].trip_seconds for client in offices)
    if is_idle and in_tier:
        return in_tier
    reaches = (leader.broker.reach.get(leader.directory.owners.get(x, ""), 1) for x in offices)
    if is_idle and leader.batching.max_lag and min(reaches) > 1:
        return "round trips"  # every lane is open to it and none waits, so its window is too small
    return "servers" if is_idle and train.bound else stage

"""The record of a removal, in words that the office can be shown. It names no other office."""

from datetime import UTC, datetime

from splitlap.job import job_number
from splitlap.operator.removal import Findings, Withdrawn
from splitlap.text import counted, printable

LOST = "a recovery left it out. The office may have taught it, and others may have fetched it."
UNDONE = (
    "its present model is clean. But a recovery may have undone work that the office taught, and "
    "others may have fetched that."
)
NOT_RECALLED = (
    "Exports and fetched models are files that others hold. splitlap cannot delete them, nor what "
    "was made from them elsewhere, nor the part of the model that each office holds from training.",
    "The withdrawn jobs' checkpoints stay on the servers' disks and in backups, and the operator "
    "can still export them on purpose. An older backup knows nothing of the removal.",
    "Exports that release 0.4.0 or an earlier one wrote are not listed, nor any from a server's "
    "folder or a backup.",
    "A retrained model can still know what other offices' own files say.",
)


def in_words(findings: Findings, now: float) -> str:
    office, removal = printable(findings.office), findings.removal
    lines = [
        f"Removal of the text of {office}",
        f"Asked for by the {removal.by} on {_date(removal.at)}. This record is of {_date(now)}.",
        "",
        "The office has no more access, and its name cannot be invited again.",
    ]
    if not (findings.jobs or findings.lost or findings.undone or findings.exports):
        return "\n".join([*lines, "It has taught no model of this cluster."])
    lines += ["", "These models are no longer handed out, and no job may start from them:"]
    lines += [f"  {_job(each)}" for each in findings.jobs]
    lines += [f"  Job {number}: {LOST}" for number in findings.lost]
    lines += [f"  Job {number}: {UNDONE}" for number in findings.undone]
    if findings.exports:
        lines += ["", "These exports were made of them, and are for the operator to delete:"]
        lines += [
            f"  {printable(x.folder)}: job {x.job}, checkpoint {x.checkpoint}, on {_date(x.at)}"
            for x in findings.exports
        ]
    lines += ["", _retraining(findings), "", "What cannot be recalled:"]
    return "\n".join([*lines, *(f"  - {each}" for each in NOT_RECALLED)])


def _job(withdrawn: Withdrawn) -> str:
    ways = {
        "it took part": withdrawn.took_part,
        "started from a model that it taught": withdrawn.is_inherited,
    }
    how = ", and the job ".join(way for way, is_so in ways.items() if is_so)
    if not withdrawn.is_certain:
        how = "nothing names all who taught it, so the office may have"
    has_model = withdrawn.kept.commit.next_checkpoint > 1 or withdrawn.kept.commit.restores
    others = counted(withdrawn.recipients, "other office")
    fetched = f"Up to {others} may have fetched it." if has_model else "It has no finished model."
    return f"Job {withdrawn.number}: {how}. {fetched}"


def _retraining(findings: Findings) -> str:
    if findings.needs_retraining:
        return "No job has yet been submitted to train the model again without the office."
    number = job_number(findings.current.commit.job)
    final, model = findings.current.commit.final, findings.current.job.model
    start = "an earlier model that it did not teach" if model.start_digest else "the base model"
    state = f"has ended ({final.ending})" if final else "is under way"
    return f"Job {number} trains from {start}, without the office, and {state}."


def _date(at: float) -> str:
    return datetime.fromtimestamp(at, UTC).strftime("%Y-%m-%d at %H:%M UTC")

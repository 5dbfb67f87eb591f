"""The jobs that an office will join. Only its own files decide, and never a server's word."""

import os
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from splitlap.client.passes import UNBOUNDED, Passes
from splitlap.errors import UserError
from splitlap.job import Count, Section, job_number
from splitlap.protocol.ledger import Account, is_round, place
from splitlap.protocol.messages import Settings
from splitlap.protocol.rounds import SHORT_LESSON
from splitlap.protocol.terms import OBJECTIONS, Objection, Terms, has_cover
from splitlap.records.dataset import ACCEPTED
from splitlap.storage.events import read_events
from splitlap.storage.files import encode_sealed, read_sealed, write_file
from splitlap.storage.jobs import job_folder
from splitlap.text import counted, printable
from splitlap.toml_files import convert, read_toml

# In a job's folder: the terms on which the office has trained, and those that it has accepted.
JOINED, CONSENT = "joined.json", "consent.json"
ANCHORS = (
    " Servers keep in memory, and never on disk, the first layer's output for all of an office's "
    "chats and some of its prose. That can reveal the text, as any tensor can."
)
CURES: dict[Objection, str] = {
    "cover": "To join it, give --policy a file with `allow_revealing_merges = true`.",
    "model": "To join it, add that name or fingerprint to the policy's `models`, and restart.",
    "epochs": "To join it, raise the policy's `max_epochs`, and restart.",
    "consent": "To join it, run `splitlap accept` with this office's invite.",
}

_unwritten: dict[Path, Terms] = {}  # each JOINED for which the disk has had no room yet


class Policy(Section, frozen=True):
    # Gains `adapter = "full"`, `sgd` and added optimizers. Off, since other offices may then read
    # this one's words from the merges. Turn it on if they may: journal/office-terms.md.
    allow_revealing_merges: bool = False
    models: tuple[str, ...] | None = None  # names on the hub, or fingerprints. None is any
    max_epochs: Count | None = None
    # Gains a person's look at each job. Off, since an unattended box would join none. Turn it on
    # where someone must sign for each use of the files: journal/office-terms.md.
    require_consent: bool = False

    def lists_only_name(self, settings: Settings) -> bool:
        """Tells whether the hub must vouch for the model: a server can give any model that name."""
        listed = self.models or ()
        return settings.job.model.name in listed and settings.model not in listed


class JobDeclined(UserError):
    def __init__(self, settings: Settings, objection: Objection) -> None:
        super().__init__(
            f"this office declines the job, because {OBJECTIONS[objection]}. "
            f"{describe_job(settings)} {CURES[objection]}"
        )


def load_policy(path: Path | None) -> Policy:
    if path is None:
        return Policy()
    if not (terms := read_toml(path, "--policy")):
        raise UserError(f"--policy {path} sets no term. Write yours, or leave the option out.")
    return convert(terms, Policy, f"--policy {path}", "docs/office.md lists the keys")


def objection_to(settings: Settings, policy: Policy, node: Path) -> Objection | None:
    """Finds why the office declines the job. One that it has begun goes on, unless it asks more."""
    asked, folder = _terms(settings), job_folder(node, settings.id)
    if _began_before_policies(folder):
        note_joined(settings, node)
        return None
    joined, consent = _read_terms(folder / JOINED), _read_terms(folder / CONSENT)
    is_listed = policy.models is None or {settings.job.model.name, asked.model} & {*policy.models}
    if joined.has_cover and not (asked.has_cover or policy.allow_revealing_merges):
        return "cover"
    if asked.model != joined.model and not is_listed:
        return "model"
    passes = Passes(folder)
    spent = max(joined.rounds, passes.spent) + passes.in_rereads
    if policy.max_epochs and asked.epochs > max(policy.max_epochs - spent, joined.epochs):
        return "epochs"
    if policy.require_consent and not (joined.include(asked) or consent.include(asked)):
        return "consent"
    return None


def spare_passes(settings: Settings, policy: Policy, node: Path) -> int:
    """Returns how often the office's terms let lessons teach a chat, beyond the job's epochs."""
    folder = job_folder(node, settings.id)
    epochs = max(settings.job.train.most_passes, _read_terms(folder / JOINED).epochs)
    most = policy.max_epochs or epochs + UNBOUNDED
    if policy.require_consent:
        most = min(most, _read_terms(folder / CONSENT).most_passes)
    return max(0, most - epochs)


def epochs_left(policy: Policy, folder: Path, account: Account | None) -> int | None:
    """Returns the passes that rounds have left for text which a lost snapshot may have taught."""
    if not (policy.max_epochs and account):
        return policy.max_epochs
    passes = passes_in(folder)
    passes.note_ledger(account.server_set)
    return max(1, policy.max_epochs - passes.spent)


def passes_in(folder: Path) -> Passes:
    """Opens a job's count. Release 0.5.0 kept only the total, which bounds each of its lessons."""
    total = _read_terms(folder / JOINED).rounds
    return Passes(folder, min(SHORT_LESSON, total or SHORT_LESSON))


def note_account(
    settings: Settings, node: Path, account: Account, passes: Passes, may_have_repeated: bool
) -> None:
    """Makes up from the servers' ledger for lost records, so that the terms can be checked again.

    The epochs that the office has begun are those that it had joined for, at least.
    """
    if begun := _epochs_begun(account) * settings.job.train.chat_epochs:
        note_joined(settings, node, begun)
    passes.note_ledger(account.server_set)
    if may_have_repeated:
        passes.note_rereads(len(account.rereads.digests) - account.rereads.parts.digests, begun)


def note_joined(settings: Settings, node: Path, most_epochs: int | None = None) -> bool:
    """Records the terms on which the office trains. Returns False if the disk did not take them."""
    path, asked = job_folder(node, settings.id) / JOINED, _terms(settings)
    asked = replace(asked, epochs=min(asked.epochs, most_epochs or asked.epochs))
    joined = _read_terms(path)
    if not joined.include(asked):
        _unwritten[path] = replace(asked, rounds=joined.rounds)
    if path in _unwritten:
        with suppress(OSError):
            write_file(path, encode_sealed(_unwritten[path]))
            del _unwritten[path]
    return path not in _unwritten


def give_consent(settings: Settings, node: Path) -> None:
    path = job_folder(node, settings.id) / CONSENT
    try:
        write_file(path, encode_sealed(_terms(settings)))
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror}. Mend that, and retry.") from error


def describe_job(settings: Settings) -> str:
    model, train = settings.job.model, settings.job.train
    name = model.name or "the operator's own model"
    return printable(
        f"Job {job_number(settings.id)} trains {name} (fingerprint {settings.model}) for "
        f"{counted(train.epochs, 'epoch')}"
        f', with adapter = "{model.adapter}"'
        + (f' and optimizer = "{train.optimizer}". ' if train.optimizer else ". ")
        + describe_passes(settings)
        + (ANCHORS if train.has_anchors else "")
    )


def describe_passes(settings: Settings, max_epochs: int | None = None) -> str:
    """Words how often the job may teach a chat, for every place that asks for consent."""
    train, asked = settings.job.train, _terms(settings)
    words = f"It goes over your text {_times(train.epochs)}"
    if train.chat_epochs > 1:
        words += f", and over your chats {_times(train.most_passes)}"
    if (more := min(asked.most_passes, max_epochs or asked.most_passes) - asked.epochs) > 0:
        words += (
            ". If any office's answers are not learnt by then, it goes over your vouched chats "
            f"up to {counted(more, 'more time')}"
        )
    return f"{words}."


def _epochs_begun(account: Account) -> int:
    lasts = (end - 1 for end in account.server_set.edges[1::2] if not is_round(end - 1))
    return max((place(account.per_epoch, seq)[0] + 1 for seq in lasts), default=0)


def _times(passes: int) -> str:
    return "once" if passes == 1 else f"up to {passes:,} times"


def _terms(settings: Settings) -> Terms:
    epochs, rounds = settings.job.train.most_passes, settings.job.train.most_rounds
    passes = epochs + rounds * SHORT_LESSON
    return Terms(settings.model, epochs, has_cover(settings.job), rounds, passes)


def _read_terms(path: Path) -> Terms:
    """A missing or damaged record agrees to nothing."""
    try:
        return _unwritten.get(path) or read_sealed(path, Terms)
    except (OSError, ValueError):
        return Terms("no model", 0, has_cover=True)


def _began_before_policies(folder: Path) -> bool:
    """Tells whether release 0.2.0, or 0.1.0, which left only a log, trained in this job.

    This one logs `joined` before its first step, and writes ACCEPTED only after JOINED. So no full
    disk can leave its folder looking like theirs.
    """
    if folder / JOINED in _unwritten or os.path.exists(folder / JOINED):
        return False
    logged = {each["event"] for each in read_events(folder)}
    has_trained = "apply" in logged or os.path.exists(folder / ACCEPTED)
    return has_trained and logged.isdisjoint({"joined", "lost"})

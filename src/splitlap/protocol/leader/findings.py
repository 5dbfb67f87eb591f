"""The verdict in words: why a model is withheld, and whose teaching it lacks or may lack."""

from splitlap.job import Job
from splitlap.protocol.answers import AnswerState
from splitlap.protocol.evaluation import Candidate, History
from splitlap.protocol.handover import Doubt, Handover
from splitlap.protocol.lifecycle.state import UNSCORED
from splitlap.text import first_few

MOST_NAMED = 10  # offices, in one sentence
WITHHELD = "Checkpoint {number} is not handed over"
OR_APPROVE = "Or use `export --checkpoint {number}`, `evaluate` it, and `approve` it if it is good."
REASONS: dict[Doubt, str] = {
    "worse": (
        f"{WITHHELD}, since its held-out loss is higher than before training. "
        f"Resume with a lower learning rate. {OR_APPROVE}"
    ),
    "ruined": (
        f"{WITHHELD}, since its loss on text that it was taught is higher than before training "
        "(or on everyday prose, where it was taught only feedback). "
        f"Begin again with a lower learning rate. {OR_APPROVE}"
    ),
    "forgotten": (
        f"{WITHHELD}: offices took turns, so it may have forgotten what {{offices}} taught. "
        f"`resume` the job, so that they can check it and teach again. {OR_APPROVE}"
    ),
    "recites": (
        f"{WITHHELD}, since it recites the text of {{offices}}, which anyone who had it could "
        "draw out. Begin again with fewer epochs or a lower learning rate. If those offices do "
        "not mind, use `export --checkpoint {number}`, or `approve` it."
    ),
    "unscored": UNSCORED,
    "unlearnt": (
        f"{WITHHELD}, since more teaching may mend the answers of {{offices}}. "
        f"`resume` the job while they are connected. {OR_APPROVE}"
    ),
}
WORSE_THAN_AN_EXPORT = (
    f"{WITHHELD}, since it scores worse than the starting model at {{offices}}. That is damage, "
    "unless the starting model had learnt their held-out text, as a test folder would show. To "
    "tell, use `export --checkpoint {number}`, and `evaluate` both on new files. `approve` then "
    "releases the finished model."
)
NOT_MENDED = (
    "Some answers of these stay wrong or were undone, as with noisy labels, too few examples, or "
    "offices that answer one question differently"
)
NOT_REPEATED = (
    "These have chats that are not judged, or are wrong and get no round. That is usual for "
    "letters, and a file of facts gets rounds if its name has .vouched"
)


def in_doubt(model: Handover, job: Job, has_ended: bool) -> str:
    """While a job runs, only a model that has got worse is news."""
    reasons = REASONS | {"worse": WORSE_THAN_AN_EXPORT} if job.model.start_from else REASONS
    return " ".join(
        reasons[doubt].format(number=model.number, offices=first_few([*offices], MOST_NAMED))
        for doubt, offices in model.doubts.items()
        if has_ended or doubt in ("worse", "ruined", "recites")
    )


def by_office(history: History, model: Candidate) -> str:
    """Counts every such office, however small it is, and names a few of each kind."""
    standings = history.standings(model.same_as or model.number)
    taught = {x: standings[x] for x in history.teachers(model) & standings.keys()}
    figures = {x: f"{x} ({own.in_figures})" for x, own in taught.items() if own.falls_short}

    def in_state(state: AnswerState) -> list[str]:
        return [figures[x] for x in figures if taught[x].state == state]

    findings = {
        "Half or more of these offices' vouched answers are wrong": [
            figures[x] for x in figures if taught[x].is_mostly_wrong
        ],
        "More teaching might mend some answers of these": in_state("learning"),
        NOT_MENDED: in_state("stuck"),
        NOT_REPEATED: in_state("free-form"),
        "These taught the model, and have not checked it": [*history.unchecked(model)],
    }
    lists = {words: sorted(offices) for words, offices in findings.items() if offices}
    parts = [f"{words}: {first_few(offices, MOST_NAMED)}." for words, offices in lists.items()]
    if any(len(offices) > MOST_NAMED for offices in lists.values()):
        parts.append("`splitlap status --all` and the model's card list them all.")
    return " ".join(parts)

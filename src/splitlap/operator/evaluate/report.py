"""An evaluation as a page, as JSON, and in a few lines."""

from itertools import groupby
from operator import attrgetter
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.learning.recital import PASSAGE_TOKENS
from splitlap.operator.evaluate.evaluation import (
    REPORT_FILE,
    RESULTS_FILE,
    Evaluation,
    Loss,
    rival_of,
)
from splitlap.operator.pages import fill
from splitlap.protocol.intervals import CONFIDENCE, wilson
from splitlap.storage.files import write_file
from splitlap.text import counted, printable

LEAST_KEPT, LEAST_RIGHT = 0.9, 0.5
FEWEST_FOLLOWED = 30  # below this the base model is no assistant, and a share says little
MOST_SHOWN = 50


def headlines(result: Evaluation) -> list[tuple[str, str, str, str]]:
    """A label, the base model's figure, the export's, and a detail."""
    loss, general = result.held_out_loss or result.other_loss, result.instructions
    counts = [
        ("Instructions followed", general, f"of {len(general.answers)} general ones"),
        ("Names completed", result.names, f"of {result.names.tried:,} names and numbers"),
        ("Passages completed", result.passages, f"in {counted(result.passages.tried, 'sequence')}"),
    ]
    label = "Held-out loss" if result.held_out_loss else "Loss"
    first = [(label, f"{loss.base:.3f}", f"{loss.tuned:.3f}", f"nats, on {_extent(loss)}")]
    if right := result.accuracy:
        low, high = right.intervals.tuned
        detail = f"of {right.answers:,}; on others like them, expect {low:.0%} to {high:.0%}"
        first.append(("Expected answers given", f"{right.base:.0%}", f"{right.tuned:.0%}", detail))
    return [*first, *((label, f"{x.base:,}", f"{x.tuned:,}", text) for label, x, text in counts)]


def verdict(result: Evaluation) -> str:
    """Says what the gain in loss shows, and no more than its sample can."""
    loss = result.held_out_loss or result.other_loss
    measured = f"The gain is {loss.base - loss.tuned:.3f} nats, on {_extent(loss)}."
    if not loss.gain_interval:
        return f"{measured} That is too little text to tell what other documents would gain."
    bounds = f"{_bounds(loss)}, with {CONFIDENCE:.0%} confidence"
    if result.held_out_loss:
        return f"{measured} On new documents like these, expect {bounds}."
    return f"{measured} If none of them was learnt, others like them gain {bounds}."


def _extent(loss: Loss) -> str:
    return f"{counted(loss.tokens, 'token')} of {counted(loss.documents, 'document')}"


def _bounds(loss: Loss) -> str:
    return (
        "{:.3f} to {:.3f}".format(*loss.gain_interval) if loss.gain_interval else "too little text"
    )


def warnings(result: Evaluation) -> list[str]:
    loss, general, found = result.held_out_loss or result.other_loss, result.instructions, []
    rival = f"the {rival_of(result.against)}"
    if (right := result.accuracy) and right.tuned < max(LEAST_RIGHT, right.base):
        found.append(
            f"The export gives only {right.tuned:.0%} of the expected answers, and {rival} "
            f"{right.base:.0%}."
        )
    if not loss.tuned < loss.base:
        found.append(f"The export predicts these files no better than {rival} does.")
    elif loss.gain_interval and loss.gain_interval[0] <= 0:
        found.append("The export's gain on these files may be chance.")
    if _can_tell_a_loss(result) and general.tuned < LEAST_KEPT * general.base:
        found.append(f"The export follows only {general.kept:.0%} as many general instructions.")
    for noun, recall in (("name", result.names), ("passage", result.passages)):
        if new := sum(not each.base for each in recall.completed):
            found.append(f"The export completes {counted(new, noun)} that {rival} does not.")
    if result.recites:
        found.append("The export recites these files' prose, so whoever has it can read some.")
    if result.recited_offices:
        offices = counted(result.recited_offices, "office")
        found.append(
            f"A job found that the export, or its ancestor, recites the text of {offices}."
        )
    return found


def _can_tell_a_loss(result: Evaluation) -> bool:
    """With few instructions followed, those lost must outnumber those gained beyond chance."""
    marks = [each.followed for each in result.instructions.answers]
    lost = [bool(each.base) for each in marks if each.base != each.tuned]
    is_clear = bool(lost) and wilson(sum(lost) / len(lost), len(lost))[0] > 1 / 2
    return is_clear or result.instructions.base >= FEWEST_FOLLOWED


def write_report(result: Evaluation, out: Path) -> None:
    """Both files quote the folder's text, so only their owner may read them."""
    answers = result.instructions.answers
    page = fill(
        "evaluation.html",
        result=result,
        rival=rival_of(result.against),
        headlines=headlines(result),
        verdict=verdict(result),
        bounds=_bounds,
        warnings=warnings(result),
        kinds=[
            (kind, [each.followed for each in same])
            for kind, same in groupby(answers, attrgetter("kind"))
        ],
        lost=[each for each in answers if each.followed.base and not each.followed.tuned],
        is_assistant=_can_tell_a_loss(result),
        passage_tokens=PASSAGE_TOKENS,
        most=MOST_SHOWN,
        plain=lambda text: printable(text, keep="\n\t\xa0"),
    )
    try:
        write_file(out / RESULTS_FILE, msgspec.json.format(msgspec.json.encode(result)))
        write_file(out / REPORT_FILE, page.encode())
    except OSError as error:
        raise UserError(f"cannot write to {out}: {error.strerror}. Choose another.") from error

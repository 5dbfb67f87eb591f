"""The starting model's scores beside the newest, in words for a status and for a run's summary."""

from splitlap.protocol.intervals import CONFIDENCE, wilson
from splitlap.protocol.scorecard import Estimate, Measure, Scorecard, Scorecards
from splitlap.text import counted

LEGEND = f"In brackets: the {CONFIDENCE:.0%} interval, if there are enough documents for one."


def columns(scores: Scorecards) -> list[str]:
    checkpoint = max((card.checkpoint for _, card in _named(scores)), default=scores.checkpoint)
    newest = f"Checkpoint {checkpoint:,}" if checkpoint else "Newest"
    return ["Score", "Starting model", newest, "On"]


def rows(scores: Scorecards) -> list[tuple[str, str, str, str]]:
    return [
        (
            f"{text} {label}",
            _figure(measure.before, style),
            _figure(measure.after, style),
            counted(measure.count, unit),
        )
        for text, card in _named(scores)
        for label, measure, style, unit in _measures(card)
    ] + [
        (
            f"Held-out {label}",
            "the reference",
            _figure(Estimate(right / total, wilson(right / total, total)), ".0%"),
            counted(total, "rating"),
        )
        for label, right, total in (scores.feedback.kinds() if scores.feedback else ())
    ]


def in_brief(scores: Scorecards) -> list[str]:
    """Gives a job's last test scores, for a list of jobs."""
    if not (test := scores.test):
        return []
    last = [f"{label} {x.after.value:{style}}" for label, x, style, _ in _measures(test) if x.after]
    return [f"test {test.digest} ({'; '.join(last)})"] if last else []


def legend(scores: Scorecards) -> str:
    if not (test := scores.test):
        return LEGEND
    return f"{LEGEND} The test text, from {counted(test.offices, 'office')}, is {test.digest}."


def warnings(scores: Scorecards) -> list[str]:
    return [
        f"Few {text.lower()} answers are right: {card.exact.after.value * card.exact.count:,.0f} "
        f"of {card.exact.count:,} at checkpoint {card.checkpoint:,}. Another {card.near_misses:,} "
        "are wrong in only a word or a figure, which a low loss hides. Check the model with "
        "`evaluate --prompts`. More examples of each answer, or `train.chat_epochs`, may help."
        for text, card in _named(scores)
        if card.few_right and card.exact and card.exact.after
    ]


def sentences(scores: Scorecards) -> list[str]:
    lines = [f"{label}: from {old} to {new}, on {on}." for label, old, new, on in rows(scores)]
    return [*lines, legend(scores), *warnings(scores)] if lines else []


def _named(scores: Scorecards) -> list[tuple[str, Scorecard]]:
    cards = ("Held-out", scores.held_out), ("Test", scores.test)
    return [(text, card) for text, card in cards if card]


def _measures(card: Scorecard) -> list[tuple[str, Measure, str, str]]:
    """Lists those that it has, each with its label, its format and what it counts."""
    every = (
        ("answers exact", card.exact, ".0%", "answer"),
        ("chats, loss", card.chat_loss, ".3f", "token"),
        ("prose, loss", card.prose_loss, ".3f", "token"),
    )
    return [(label, measure, style, unit) for label, measure, style, unit in every if measure]


def _figure(estimate: Estimate | None, style: str) -> str:
    if estimate is None:
        return "no score"
    bounds = "-".join(format(each, style) for each in estimate.interval or ())
    return format(estimate.value, style) + (f" ({bounds})" if bounds else "")

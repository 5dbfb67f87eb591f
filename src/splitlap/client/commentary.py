"""What a running client tells the person at the office: plain lines, and few of them."""

import logging
import math
import time

from splitlap.client.news import Scored, tell
from splitlap.protocol.answers import Standing
from splitlap.protocol.ledger import EARLIER, UNTRAINED
from splitlap.protocol.marks import Census, Marks
from splitlap.protocol.messages import Evaluate, Score
from splitlap.protocol.recital import in_figures, recites
from splitlap.text import counted, printable

PROGRESS_SECONDS = 60.0
REPEAT_SECONDS = 300.0
RECITES = (
    "The model recites this office's prose, or chats that it has not vouched for (%s). "
    "Unless the operator approves it, this checkpoint is handed to nobody."
)
_MOST_REMEMBERED = 100

_log = logging.getLogger(__name__)


def tell_score(order: Evaluate, score: Score) -> None:
    if order.is_check and score.marks.census and score.marks.census.has_more:
        return  # a large office's check has dozens of pieces
    times = {UNTRAINED: "before training", EARLIER: "at an earlier checkpoint"}
    when = "without the starting adapter" if order.of_base else times.get(order.block, "now")
    if score.tokens:
        before = "" if order.before is None else f", from {order.before:.4f} before training"
        loss = score.loss / score.tokens
        _log.info("Loss on this office's held-out text %s: %.4f%s.", when, loss, before)
    if score.tokens and (held_out := score.marks.held_out) and held_out.chats:
        _log.info("Of that: %s.", _in_words(held_out))
    if score.marks.test and not order.is_check:
        _log.info("The test folder %s: %s.", when, _in_words(score.marks.test))
    for label, right, total in score.marks.feedback.kinds() if score.marks.feedback else ():
        _log.info("Held-out feedback on %s: %s of %s.", label, f"{right:,}", f"{total:,}")
    if (recital := score.marks.recital) and recites(recital):
        _log.warning(RECITES, in_figures(recital))
    elif recital:
        _log.info("No recital of this office's text was found (%s).", in_figures(recital))
    own = Standing.of(score.marks.census or Census())
    if own.chats:
        _log.info("This office's chats: %s.", own.in_figures)
    if when == "before training" and score.tokens:
        tell(Scored(None, score.loss / score.tokens, 0, 0))
    if when == "now" and (score.tokens or own.chats):
        mean = score.loss / score.tokens if score.tokens else None
        tell(Scored(mean, order.before, own.right, own.chats))


def tell_final_answers(own: Standing | None) -> None:
    """The job's model may be an earlier checkpoint than the one that the office last counted."""
    if own and own.state == "unchecked":
        _log.info("This office has not counted its chats on the job's model.")
    elif own and own.chats:
        _log.info("On the job's model, of this office's chats: %s.", own.in_figures)
        tell(Scored(None, None, own.right, own.chats))


def _in_words(marks: Marks) -> str:
    kinds = ("prose", marks.prose), ("chats", marks.chats)
    parts = [f"loss {each.mean:.4f} on {kind}" for kind, each in kinds if each]
    if marks.exact:
        parts.append(f"{marks.exact.x:,.0f} of {counted(marks.exact.n, 'answer')} exact")
    return ", ".join(parts)


class Commentary:
    def __init__(self) -> None:
        self._said_at: dict[str, float] = {}

    def say(self, text: str, *, topic: str | None = None, gap: float = REPEAT_SECONDS) -> None:
        """Says nothing if the same text, or the same topic, came up within `gap` seconds."""
        topic, now = topic or text, time.monotonic()
        if now - self._said_at.get(topic, -math.inf) >= gap:
            if len(self._said_at) >= _MOST_REMEMBERED:
                self._said_at.clear()
            self._said_at[topic] = now
            _log.info("%s", printable(text))  # a server's words must not steer the terminal

    def progress(
        self, saved: int, total: int, job_progress: float | None, was_reread: bool = False
    ) -> None:
        if saved >= total:
            done = (
                "This office has nothing more to teach in this job. Any text that a reread could "
                "not add, such as an edited chat's unchanged answers, waits for the next job."
                if was_reread
                else "All of this office's text is learnt and saved."
            )
            self.say(f"{done} Leave this running until the other offices are done.", gap=math.inf)
        elif saved and job_progress is not None:
            self.say(
                f"Saved {saved:,} of this office's {total:,} steps ({100 * saved // total}%). "
                f"The whole job is at {job_progress:.0%}.",
                topic="progress",
                gap=PROGRESS_SECONDS,
            )

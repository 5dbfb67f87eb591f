"""A job's status for the terminal. Names go in as `Text`, which rich never reads as markup."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import compress

from rich import box
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from splitlap.operator.monitoring import scorecards, words
from splitlap.protocol.status import ClientStatus, ServerStatus, Status
from splitlap.text import printable

OFFICES_SHOWN = 20


def render(status: Status, *, every_office: bool = False) -> RenderableType:
    shown = len(status.clients) if every_office else OFFICES_SHOWN
    return Group(
        *_headline(status),
        *_scores(status),
        _servers(status),
        *_boxes(words.servers(status), every_office),
        *_offices(status, shown, every_office),
    )


def _headline(status: Status) -> Iterator[RenderableType]:
    title = f"{status.mode} job, {words.state(status)}"
    title += f", {status.progress:.0%} done" if words.is_known(status) else ""
    yield Text(printable(title), style="bold")
    yield Text(words.about(status), style="dim")
    if notice := words.notice(status):
        yield Text(notice, style="yellow")
    rows = words.facts(status)
    if status.bottleneck and words.is_running(status):
        rows.append(("Bottleneck", status.bottleneck, words.ADVICE[status.bottleneck]))
    grid = Table.grid(padding=(0, 2))
    for label, value, detail in rows:
        grid.add_row(Text(label), Text(value, style="bold"), Text(detail, style="dim"))
    yield grid
    if settings := words.settings(status):
        yield Text(settings, style="dim")


def _scores(status: Status) -> Iterator[RenderableType]:
    if rows := scorecards.rows(status.scores):
        yield _table(scorecards.columns(status.scores), rows)
        yield Text(scorecards.legend(status.scores), style="dim")
    for warning in scorecards.warnings(status.scores):
        yield Text(warning, style="yellow")


def _servers(status: Status) -> Table:
    rows = (
        [words.server_name(each, status), *words.server_cells(each)]
        for each in words.servers(status)
    )
    return _table(["Server", *words.SERVER_COLUMNS], rows)


def _offices(status: Status, shown: int, in_full: bool) -> Iterator[RenderableType]:
    offices = sorted(status.clients, key=words.ORDERS["attention"])
    # Not all fit a terminal. Only an ended job has both losses, and it needs no timings.
    learning = words.learning(status)
    left_out = {"Server", "Round trip", "Upload", "Download", "Compute"}
    if not status.ending:
        left_out = {"Loss", "Server", "Download"} if learning else {"Loss"}
    if not learning:
        left_out.add("Answers")
    kept = [name not in left_out for name in words.OFFICE_COLUMNS]
    rows = (
        [printable(office.name), office.state, *compress(words.office_cells(office), kept)]
        for office in offices[:shown]
    )
    yield Text(f"Offices: {words.attendance(status)}", style="bold")
    if learning:
        yield Text(learning)
    yield _table(["Office", "State", *compress(words.OFFICE_COLUMNS, kept)], rows)
    yield from _boxes(offices[:shown], in_full)
    if len(offices) > shown:
        yield Text(f"The {shown} that most need attention. --all lists all {len(offices):,}.")


def _boxes(nodes: Sequence[ClientStatus | ServerStatus], in_full: bool) -> Iterator[Table]:
    """Unless `in_full`, only those that are not at work."""
    grid = Table.grid(padding=(0, 2))
    for node in nodes:
        if node.why or (in_full and node.seen):
            lines = [Text(printable(node.why)), Text(words.box(node), style="dim")]
            grid.add_row(Text(printable(node.name), "bold"), Text("\n").join(filter(None, lines)))
    if grid.rows:
        grid.add_row()
        yield grid


def _table(columns: Sequence[str], rows: Iterable[Sequence[str]]) -> Table:
    table = Table(box=box.SIMPLE_HEAD, padding=0)
    table.add_column(columns[0], overflow="fold")
    for column in columns[1:]:
        table.add_column(column, justify="right", no_wrap=True)
    for row in rows:
        table.add_row(*map(Text, row))
    return table

"""A job's status for the terminal. Names go in as `Text`, which rich never reads as markup."""

from collections.abc import Iterable, Iterator, Sequence

from rich import box
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from splitlap.lab.monitoring import words
from splitlap.protocol.status import Status
from splitlap.text import printable

OFFICES_SHOWN = 20


def render(status: Status, *, every_office: bool = False) -> RenderableType:
    shown = len(status.clients) if every_office else OFFICES_SHOWN
    return Group(*_headline(status), _servers(status), *_offices(status, shown))


def _headline(status: Status) -> Iterator[RenderableType]:
    title = f"{status.mode} job, {words.state(status)}, {status.progress:.0%} done"
    yield Text(printable(title), style="bold")
    if notice := words.notice(status):
        yield Text(notice, style="yellow")
    rows = words.facts(status)
    if status.bottleneck and words.is_running(status):
        rows.append(("Bottleneck", status.bottleneck, words.ADVICE[status.bottleneck]))
    grid = Table.grid(padding=(0, 2))
    for label, value, detail in rows:
        grid.add_row(Text(label), Text(value, style="bold"), Text(detail, style="dim"))
    yield grid


def _servers(status: Status) -> Table:
    rows = (
        [words.server_name(each, status), *words.server_cells(each)]
        for each in words.servers(status)
    )
    return _table(["Server", *words.SERVER_COLUMNS], rows)


def _offices(status: Status, shown: int) -> Iterator[RenderableType]:
    offices = sorted(status.clients, key=words.ORDERS["attention"])
    rows = (
        [printable(office.name), office.state, *words.office_cells(office)]
        for office in offices[:shown]
    )
    yield Text(f"Offices: {words.attendance(status)}", style="bold")
    yield _table(["Office", "State", *words.OFFICE_COLUMNS], rows)
    if len(offices) > shown:
        yield Text(f"The {shown} that most need attention. --all lists all {len(offices):,}.")


def _table(columns: Sequence[str], rows: Iterable[Sequence[str]]) -> Table:
    table = Table(box=box.SIMPLE_HEAD, padding=0)
    table.add_column(columns[0], overflow="fold")
    for column in columns[1:]:
        table.add_column(column, justify="right", no_wrap=True)
    for row in rows:
        table.add_row(*map(Text, row))
    return table

"""What each view of the page shows."""

import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, unquote_to_bytes

from werkzeug.wrappers import Request

from splitlap.client.policy import describe_job, describe_passes
from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.page.folders import entries, places, typed_path
from splitlap.page.office import Office
from splitlap.protocol.terms import has_cover
from splitlap.records.documents import Exclusions

ROWS, PASSAGES = 100, 10  # on one sheet

Values = dict[str, Any]


class Sheet(NamedTuple):
    items: Sequence[Any]
    number: int
    sheets: int
    total: int


def key_of(path: Path | str) -> str:
    """A browser would change a name that has a line break, or is not Unicode."""
    return quote(os.fsencode(path))


def path_of(key: str) -> Path:
    try:
        return Path(os.path.abspath(os.fsdecode(unquote_to_bytes(key))))
    except ValueError:
        raise UserError("That is no file's name.") from None


def _sheet(items: Sequence[Any], request: Request, size: int = ROWS) -> Sheet:
    sheets = max(1, -(-len(items) // size))
    number = min(max(1, request.args.get("sheet", 1, int)), sheets)
    return Sheet(items[(number - 1) * size : number * size], number, sheets, len(items))


def overview(office: Office, request: Request) -> Values:
    job = None
    if settings := office.standing.settings:
        job = {
            "settings": settings,
            "number": job_number(settings.id),
            "description": describe_job(settings),
            "has_cover": has_cover(settings.job),
            "passes": describe_passes(settings, office.choices.policy.max_epochs),
        }
    return {"state": office.state, "job": job, "errands": office.errands.copy()}


def choose(office: Office, request: Request) -> Values:
    folder, found, trouble = Path(office.choices.data or Path.home()), [], ""
    try:
        if typed := request.args.get("typed"):
            folder = typed_path(typed)
        elif key := request.args.get("at"):
            folder = path_of(key)
        found = entries(folder)
    except UserError as error:
        trouble = str(error)
    inner = [each.name for each in found if not each.is_file]
    shown = {"folder": folder, "sheet": _sheet(inner, request), "files": len(found) - len(inner)}
    return shown | {"places": places(), "trouble": trouble}


def documents(office: Office, request: Request) -> Values:
    data = folder = Path(office.choices.data)
    sheet, trouble, words = _sheet([], request), "", request.args.get("find", "").casefold()
    try:
        if data in (asked := path_of(request.args.get("at", ""))).parents:
            folder = asked
        if office.choices.data:
            sheet = _sheet([x for x in entries(folder) if words in x.name.casefold()], request)
            rules = Exclusions(data, office.choices.exclude)
            rows = [(x, folder / x.name, rules.excludes(folder / x.name)) for x in sheet.items]
            sheet = sheet._replace(items=rows)
    except UserError as error:
        sheet, trouble = _sheet([], request), str(error)
    inside = {each for each in office.choices.left_out if data in Path(each).parents}
    return {"data": data, "folder": folder, "sheet": sheet, "trouble": trouble, "inside": inside}


def review(office: Office, request: Request) -> Values:
    found, check = office.review, office.errands.get("check")
    tab, words = request.args.get("tab", "checks"), request.args.get("find", "")
    is_running = office.is_running("check")
    if found and tab == "text":
        sheet = _sheet(found.passages.holding(words), request, PASSAGES)
        sheet = sheet._replace(items=[found.passages[index] for index in sheet.items])
    else:
        sheet = _sheet(found.rows(tab, words) if found else [], request)
    return {"found": found, "check": check, "is_running": is_running, "tab": tab, "sheet": sheet}


def _plain(office: Office, request: Request) -> Values:
    return {"errands": office.errands.copy()}


VIEWS: dict[str, Callable[[Office, Request], Values]] = {
    "overview": overview,
    "choose": choose,
    "documents": documents,
    "review": review,
    "names": _plain,
    "settings": _plain,
    "leave": _plain,
}

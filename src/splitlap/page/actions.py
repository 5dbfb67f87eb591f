"""What each button does. One may return the address to show next, in place of its own view."""

import math
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from msgspec.structs import replace
from werkzeug.wrappers import Request

from splitlap.client.policy import Policy
from splitlap.errors import UserError
from splitlap.page.folders import carried_over, entries, typed_path
from splitlap.page.office import Office
from splitlap.page.views import path_of
from splitlap.records.documents import LONGEST_NAME, Exclusions
from splitlap.storage.lookout import real_path
from splitlap.text import printable
from splitlap.wire.invite import MAX_INVITE_BYTES
from splitlap.wire.sockets import check_proxy

MOST = 10**6  # of any number that is typed


def give_invite(office: Office, request: Request) -> None:
    if not (file := request.files.get("invite")):
        raise UserError("Choose the invite's file first.")
    office.take_invite(file.read(MAX_INVITE_BYTES), printable(file.filename or "That file"))


def use_folder(office: Office, request: Request) -> str:
    entries(data := path_of(request.form["path"]))
    own, real = real_path(office.home), real_path(data)
    if own.is_relative_to(real) or real.is_relative_to(own):
        raise UserError(
            f"That folder would take in splitlap's own files, in {office.home}. Choose one that "
            "holds only your office's documents."
        )
    old = office.choices
    if any(data.is_relative_to(x) or real.is_relative_to(real_path(Path(x))) for x in old.left_out):
        raise UserError("You have left that folder out. Under Documents, put it back first.")
    if data != Path(old.data):
        # A job would go on with the old folder's text, and nobody has looked through the new one.
        left_out = carried_over(old.left_out, Path(old.data), data)
        halt = {"takes_part": False, "must_reread": old.has_started}
        _choose_text(office, data=_storable(data), left_out=left_out, **halt)
    return "documents"


def leave_out(office: Office, request: Request) -> str:
    path = re.sub("[\ud800-\udfff]", "\ufffd", str(path_of(request.form["path"])))  # not UTF-8
    _choose_text(office, left_out=tuple(dict.fromkeys([*office.choices.left_out, path])))
    return _back(request)


def put_back(office: Office, request: Request) -> str:
    path = path_of(request.form["path"])
    _choose_text(office, left_out=tuple(x for x in office.choices.left_out if Path(x) != path))
    office.look_at_folder()
    return _back(request)


def save_patterns(office: Office, request: Request) -> str:
    _choose_text(office, patterns=_lines(request, "patterns"))
    return "documents?saved=1"


def save_names(office: Office, request: Request) -> str:
    lists = {name: _lines(request, name) for name in ("names", "keep_words")}
    office.choose(**lists, keep_names="keep_names" in request.form)
    return "names?saved=1"


def save_settings(office: Office, request: Request) -> str:
    form = request.form
    if len(form["proxy"].split()) > 1:
        raise UserError("A proxy's address has no spaces. Write it like http://proxy:3128.")
    if proxy := form["proxy"].strip():
        check_proxy(proxy := proxy if "://" in proxy else f"http://{proxy}")
    policy = Policy(
        allow_revealing_merges="allow_revealing_merges" in form,
        models=_lines(request, "models") or None,
        max_epochs=_number(request, "max_epochs", "The most times", int, 1),
        require_consent="require_consent" in form,
    )
    changes: dict[str, Any] = {
        "has_hours": form["when"] == "hours",
        "hours_from": form["hours_from"],
        "hours_to": form["hours_to"],
        "all_weekend": "all_weekend" in form,
        "policy": policy,
        "cores": _number(request, "cores", "Processor cores", int, 1),
        "max_mbps": _number(request, "max_mbps", "The speed limit", float, 0.01),
        "proxy": proxy,
        "columns": _lines(request, "columns"),
        "skip_doubtful": "skip_doubtful" in form,
        **{name: _folder(form[name]) for name in ("test_data", "model", "detector")},
    }
    try:
        _ = replace(office.choices, **changes).week
    except UserError:
        raise UserError("Give both times of day, such as 19:00 and 07:00.") from None
    if office.choices.has_started and changes["columns"] != office.choices.columns:
        _require_left_out_in_place(office)
        changes["must_reread"] = True  # or the job would go on with the columns that it began with
    office.choose(**changes)
    return "settings?saved=1"


def check(office: Office, request: Request) -> None:
    _require_set_up(office)
    office.check()


def stop_check(office: Office, request: Request) -> None:
    if office.is_running("check"):
        office.drop_check()


def start(office: Office, request: Request) -> None:
    _require_set_up(office)
    _require_left_out_in_place(office)
    if shown := request.form.get("job"):
        office.consent(shown)
    office.choose(takes_part=True, has_started=True)
    if office.state in ("exited", "cannot"):
        office.restart_client()


def pause(office: Office, request: Request) -> None:
    office.choose(takes_part=False)


def reread(office: Office, request: Request) -> None:
    _require_left_out_in_place(office)
    office.choose(must_reread=True)


def fetch(office: Office, request: Request) -> None:
    office.fetch()


def leave(office: Office, request: Request) -> None:
    _require_certainty(request)
    office.leave("erase" in request.form, remove_text=request.form.get("text") == "remove")


def erase(office: Office, request: Request) -> str:
    _require_certainty(request)
    office.erase()
    return "overview"


def _require_set_up(office: Office) -> None:
    if not (office.name and office.choices.data):
        raise UserError("First give your invite and choose your folder, on the Overview.")


def _require_left_out_in_place(office: Office) -> None:
    office.look_at_folder()
    if gone := office.absences.left_out:
        raise UserError(
            f"You have left out {printable(gone[0])}, and it is no longer there. If it was renamed "
            "or moved, leave it out again under Documents. Then press “Forget” beside its old name."
        )


def _require_certainty(request: Request) -> None:
    if "certain" not in request.form:
        raise UserError("Tick the box to say that you are sure.")


def _choose_text(office: Office, **changes: Any) -> None:
    choices = replace(office.choices, **changes)
    for patterns in choices.patterns, choices.exclude:
        Exclusions(Path(choices.data), patterns, to_read=False)  # refuses a bad one
    office.choose(**changes)


def _back(request: Request) -> str:
    return f"documents?{urlencode(request.args)}"


def _storable(path: Path) -> str:
    try:
        return str(path).encode().decode()
    except UnicodeError:
        raise UserError(f"{printable(str(path))} has a damaged name. Rename it first.") from None


def _lines(request: Request, field: str) -> tuple[str, ...]:
    """A list that is pasted from a spreadsheet has tabs between its cells."""
    lines = [each.strip() for each in request.form[field].replace("\t", "\n").splitlines()]
    for line in lines:
        if len(line) > LONGEST_NAME or "\0" in line:
            raise UserError(f"Give one entry on each line. This is not one: {line[:60]}…")
    return tuple(filter(None, lines))


def _number(request: Request, field: str, label: str, kind: type, least: float) -> Any:
    if not (text := request.form[field].strip()):
        return None
    try:
        number = kind(text)
    except ValueError:
        number = math.nan
    if not least <= number <= MOST:
        noun = "a whole number" if kind is int else "a number"
        raise UserError(f"{label} must be {noun} from {least}, or empty.")
    return number


def _folder(text: str) -> str:
    if not text.strip():
        return ""
    if not os.path.isdir(path := typed_path(text)):
        raise UserError(f"{printable(str(path))} is not a folder. Correct it, or leave it empty.")
    return str(path)


# Each with the view that shows its result, or its refusal.
ACTIONS: dict[str, tuple[Callable[[Office, Request], str | None], str]] = {
    "give-invite": (give_invite, "overview"),
    "use-folder": (use_folder, "choose"),
    "leave-out": (leave_out, "documents"),
    "put-back": (put_back, "documents"),
    "save-patterns": (save_patterns, "documents"),
    "save-names": (save_names, "names"),
    "save-settings": (save_settings, "settings"),
    "check": (check, "review"),
    "stop-check": (stop_check, "review"),
    "start": (start, "overview"),
    "pause": (pause, "overview"),
    "reread": (reread, "overview"),
    "fetch": (fetch, "overview"),
    "leave-job": (leave, "leave"),
    "erase": (erase, "leave"),
}

"""Answers the browser: a GET shows a view, and a POST carries out an action and then shows one."""

import logging
from collections.abc import Iterable
from http import HTTPStatus
from pathlib import Path
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

from jinja2 import Environment, PackageLoader, StrictUndefined
from werkzeug.exceptions import HTTPException, NotFound
from werkzeug.utils import redirect, send_from_directory
from werkzeug.wrappers import Request, Response

from splitlap.errors import UserError
from splitlap.page import wording
from splitlap.page.actions import ACTIONS
from splitlap.page.guard import HEADERS, Guard
from splitlap.page.office import Office
from splitlap.page.views import VIEWS, key_of

STATIC = Path(__file__).parent / "static"
TYPES = {".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}  # not the box's
NOT_ADMITTED = "This address is out of date. Start splitlap again to open the page."

TEMPLATES = Environment(
    loader=PackageLoader("splitlap.page"),
    autoescape=True,
    undefined=StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
TEMPLATES.filters.update(wording.FILTERS, key=key_of)
TEMPLATES.globals["wording"] = wording


class _Request(Request):
    max_form_memory_size = None  # the server limits a request, and a list of names may be long


class App:
    def __init__(self, office: Office, guard: Guard) -> None:
        self._office, self._guard = office, guard

    def __call__(self, environ: WSGIEnvironment, start: StartResponse) -> Iterable[bytes]:
        try:
            response = self._answer(_Request(environ))
        except HTTPException as error:
            response = Response(error.name, error.code)
        except Exception:  # the server would log it with the secret address
            logging.getLogger(__name__).exception("The page has failed.")
            response = Response("The page has failed.", HTTPStatus.INTERNAL_SERVER_ERROR)
        response.headers.update(HEADERS)
        return response(environ, start)

    def _answer(self, request: Request) -> Response:
        if not self._guard.admits(request):
            return Response(NOT_ADMITTED, HTTPStatus.FORBIDDEN)
        name = request.path.removeprefix(self._guard.root) or "overview"
        if request.method == "POST":
            return self._act(name, request)
        if name in VIEWS:
            return self._show(name, request)
        if name in ACTIONS:  # a refused form leaves its address in the browser
            return redirect(ACTIONS[name][1], HTTPStatus.SEE_OTHER)
        kind = TYPES.get(Path(name).suffix)
        return send_from_directory(STATIC, name, request.environ, mimetype=kind)

    def _act(self, name: str, request: Request) -> Response:
        if name not in ACTIONS:
            raise NotFound
        action, view = ACTIONS[name]
        try:
            with self._office.lock:
                return redirect(action(self._office, request) or view, HTTPStatus.SEE_OTHER)
        except UserError as error:
            problem = str(error)
        except OSError as error:
            problem = f"That could not be saved: {error.strerror}. Make room, and try again."
        response = self._show(view, request, problem)
        response.status_code = HTTPStatus.BAD_REQUEST
        return response

    def _show(self, name: str, request: Request, problem: str = "") -> Response:
        values: dict[str, Any] = {"office": self._office, "choices": self._office.choices}
        values |= {"view": name, "problem": problem, "typed": request.form, "asked": request.args}
        values |= VIEWS[name](self._office, request)
        text = TEMPLATES.get_template(f"{name}.html").render(values)
        return Response(text.encode(errors="replace"), mimetype="text/html")

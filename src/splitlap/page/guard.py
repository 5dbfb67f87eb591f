"""Keeps the page from the box's other users, and from web sites in the same browser.

Every address of the page begins with a secret. A cookie would not do, since a browser sends it to
every port of the box, and so to another user's server.
"""

import secrets

from werkzeug.wrappers import Request

HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; "
        "img-src 'self'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
    ),
    "Cache-Control": "no-store",
    "Referrer-Policy": "same-origin",  # with no-referrer, a form would name no origin
    "X-Content-Type-Options": "nosniff",
    "Cross-Origin-Opener-Policy": "same-origin",
    "Cross-Origin-Resource-Policy": "same-origin",
}


class Guard:
    def __init__(self, address: str) -> None:
        self._address, self._origin = address, f"http://{address}"
        self.root = f"/{secrets.token_urlsafe(32)}/"
        self.url = self._origin + self.root

    def admits(self, request: Request) -> bool:
        start = request.path[: len(self.root)].encode(errors="replace")
        if not secrets.compare_digest(start, self.root.encode()):
            return False
        if request.headers.get("Host") != self._address:  # a site's name may lead to loopback
            return False
        origin = request.headers.get("Origin")
        return origin == self._origin or (origin is None and request.method in ("GET", "HEAD"))

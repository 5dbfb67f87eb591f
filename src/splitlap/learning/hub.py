"""A model on the Hugging Face hub: which commit is meant, and a whole, undamaged copy of it.

A cache may hold only what another program asked for, so it counts as whole only against the hub's
list of that commit's files. A hub that is busy or out of reach is tried again, and is then a
`RunError`, which a service manager restarts. Only the hub's own "no" is a `UserError`.
"""

import hashlib
import logging
import re
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import huggingface_hub as hub
from huggingface_hub import constants, errors
from huggingface_hub.file_download import http_get, repo_folder_name
from huggingface_hub.utils import (  # type: ignore[attr-defined]
    WeakFileLock,
    build_hf_headers,
    filter_repo_objects,
)

from splitlap.errors import RunError, UserError

PAUSES_SECONDS = (1, 2, 4, 8, 16, 32)
KNOCK_SECONDS = 15.0
_COMMIT, _BLOB = re.compile("[0-9a-f]{40}"), re.compile("[0-9a-f]{40}|[0-9a-f]{64}")
_TRY_LATER = (408, 429)  # and every status from 500

T = TypeVar("T")
_log = logging.getLogger(__name__)


def current_commit(name: str, revision: str | None, patient: bool = True) -> str:
    """What a branch or tag means now. With the hub down, what it meant when last seen."""
    if revision and _COMMIT.fullmatch(revision):
        return revision
    return _patiently(name, lambda: _commit(name, revision), patient)


def remember(revision: str | None, folder: Path) -> None:
    """Points the cache's branch at a snapshot. Only a whole one lets programs load it offline."""
    if revision != folder.name:
        ref = folder.parent.parent / "refs" / (revision or constants.DEFAULT_REVISION)
        with suppress(OSError):  # a cache that is shared may be read-only
            if not ref.exists() or ref.read_text() != folder.name:
                ref.parent.mkdir(parents=True, exist_ok=True)
                ref.write_text(folder.name)


def has_moved_on(name: str, commit: str) -> bool:
    """Tells whether the bare name is known to mean another commit. It asks only once."""
    try:
        return _commit(name, None) != commit
    except Exception:  # the hub's client has many ways to fail
        return False


def _commit(name: str, revision: str | None) -> str:
    """Changes nothing in the cache, as `resolve_revision` does when it may ask the hub."""
    try:
        return knock(name, revision)
    except Exception as error:
        if _may_pass(error) or constants.is_offline_mode():
            with suppress(errors.RevisionResolutionError):
                last = hub.HfApi().resolve_revision(name, revision=revision, local_files_only=True)
                return last.resolved
        raise


def cached(
    name: str, revision: str | None, patterns: Sequence[str], listed: bool = True
) -> Path | None:
    """The cache's folder, if it has every file that `patterns` match. Damaged ones are removed.

    Without `listed`, it may lack the hub's list of files, and the caller judges if it is whole.
    """
    try:
        folder = Path(
            hub.snapshot_download(
                name, revision=revision, allow_patterns=list(patterns), local_files_only=True
            )
        )
    except (OSError, ValueError):
        return None
    damaged = {path for each in patterns for path in folder.glob(each) if not _is_sound(path)}
    for path in damaged:
        _log.warning("%s fails its checksum, and will be downloaded again.", path)
        with suppress(OSError):
            path.resolve().unlink()
            path.unlink()
    try:
        hub.get_cached_repo_tree(name, revision=folder.name)  # which the call above checked by
    except errors.CachedRepoTreeNotFoundError:
        if listed:
            return None
    return None if damaged else folder


def download(
    name: str, revision: str | None, patterns: Sequence[str], patient: bool = True
) -> Path:
    """A node that has another source need not be `patient`."""

    def attempt() -> Path:
        knock(name, revision)
        for path in filter_repo_objects(
            hub.HfApi().list_repo_files(name, revision=revision), allow_patterns=list(patterns)
        ):
            if path.endswith(".safetensors"):
                _download_blob(name, revision, path)
        hub.snapshot_download(name, revision=revision, allow_patterns=list(patterns))
        # When the hub fails, that call falls back in silence on whatever the cache has.
        if folder := cached(name, revision, patterns):
            return folder
        raise FileNotFoundError("the copy in the cache is not whole")

    return _patiently(name, attempt, patient)


def read_range(
    name: str, revision: str | None, path: str, start: int, stop: int
) -> Iterator[bytes]:
    """Yields bytes `start` to `stop` of one of the model's files, or raises `RunError`."""
    if start == stop:
        return
    url = hub.hf_hub_url(name, path, revision=revision)
    asked = {"Range": f"bytes={start}-{stop - 1}", "Accept-Encoding": "identity"}
    try:
        with hub.get_session().stream(
            "GET", url, headers=build_hf_headers() | asked, timeout=KNOCK_SECONDS
        ) as response:
            hub.hf_raise_for_status(response)
            if response.headers.get("Content-Length") != str(stop - start):
                raise ValueError("it does not send parts of files")
            yield from response.iter_raw()
    except Exception as error:  # the hub's client raises its HTTP library's errors too
        raise RunError(str(error).strip().partition("\n")[0]) from error


def _download_blob(name: str, revision: str | None, path: str) -> None:
    """Puts a large file in the cache, carrying on from a break. The hub's client starts again."""
    url = hub.hf_hub_url(name, path, revision=revision)
    about = hub.get_hf_file_metadata(url, timeout=KNOCK_SECONDS)
    is_cached = isinstance(hub.try_to_load_from_cache(name, path, revision=about.commit_hash), str)
    if is_cached or not _BLOB.fullmatch(etag := about.etag or ""):
        return
    cache, model = Path(constants.HF_HUB_CACHE), repo_folder_name(repo_id=name, repo_type="model")
    blob, lock = cache / model / "blobs" / etag, cache / ".locks" / model / f"{etag}.lock"
    for each in blob, lock:
        each.parent.mkdir(parents=True, exist_ok=True)
    with WeakFileLock(lock):  # the one that the hub's client takes
        if not blob.exists():
            _complete(draft := blob.with_suffix(".incomplete"), url, about.size)
            draft.rename(blob)  # `cached` checks its digest


def _complete(draft: Path, url: str, size: int | None) -> None:
    """A draft is kept only while it may be the start of the file."""
    if size is not None and draft.exists() and draft.stat().st_size > size:
        draft.unlink()
    try:
        with draft.open("ab") as file:
            headers, had = build_hf_headers(), file.tell()
            http_get(url, file, resume_size=had, headers=headers, expected_size=size)
    except OSError as error:
        if type(error) is OSError and error.errno is None:  # it ended, but at another size
            draft.unlink()
        raise


def knock(name: str, revision: str | None) -> str:
    """Returns the commit. The hub's client lists files with no time limit, and may get no reply."""
    commit = hub.HfApi().model_info(name, revision=revision, timeout=KNOCK_SECONDS).sha or ""
    if not _COMMIT.fullmatch(commit):
        raise ValueError("its answer names no commit")
    return commit


def _is_sound(path: Path) -> bool:
    """The cache links to a file named by its SHA-256, or by git's hash if it is small."""
    if not (path.is_symlink() and _BLOB.fullmatch(name := path.readlink().name)):
        return True  # nothing says what it should be, and it may be its owner's only copy
    try:
        header = b"blob %d\0" % path.stat().st_size
        digest = hashlib.sha256() if len(name) == 64 else hashlib.sha1(header)
        with path.open("rb") as file:
            return hashlib.file_digest(file, lambda: digest).hexdigest() == name
    except OSError:
        return False


def _patiently(name: str, attempt: Callable[[], T], patient: bool = True) -> T:
    pauses = iter(PAUSES_SECONDS if patient else ())
    while True:
        try:
            return attempt()
        except Exception as error:  # the hub's client raises its HTTP library's errors too
            cause = error.__cause__ if isinstance(error.__cause__, errors.HfHubHTTPError) else error
            problem = str(cause).strip().partition("\n")[0]
            if not _may_pass(cause):
                raise UserError(
                    f"model.name {name!r} is not a folder, and the Hugging Face hub did not supply "
                    f"it ({problem}). Check the name and model.revision, or give its folder."
                ) from error
            if (pause := next(pauses, None)) is None:
                raise RunError(
                    f"the Hugging Face hub did not supply {name!r} ({problem}). Check the "
                    "connection and try again, or give the model's folder."
                ) from error
        _log.warning("The hub did not supply %s (%s). Trying again.", name, problem)
        time.sleep(pause)


def _may_pass(error: BaseException) -> bool:
    if isinstance(error, errors.HfHubHTTPError):
        return error.response.status_code in _TRY_LATER or error.response.status_code >= 500
    return not (isinstance(error, errors.HFValidationError) or constants.is_offline_mode())

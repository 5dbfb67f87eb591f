"""The office behind the page: its choices, its client, and what the commands have reported."""

import shutil
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from splitlap.client.enrol import CREDENTIALS_FILE
from splitlap.client.news import Announced, News, Progress, Reread, Scored, Withdrawn
from splitlap.client.policy import describe_job, give_consent, objection_to
from splitlap.client.state import Kind, State
from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.page.choices import Choices, read_choices, write_choices
from splitlap.page.errands import Errand
from splitlap.page.folders import Absences, absences
from splitlap.page.review import Review
from splitlap.protocol.messages import Settings
from splitlap.protocol.terms import Objection
from splitlap.storage.files import encode_sealed, read_sealed, write_file
from splitlap.storage.lookout import Lookout
from splitlap.wire.invite import read_invite

CHOICES, STANDING = "page-choices.json", "page-standing.json"
OUTDATED = "page-choices.outdated"  # the stored choices, while newer ones cannot be stored
RESTART_SECONDS = 30.0
NEEDS_A_PERSON = 2  # a command's exit code
KEPT_SCORES = 100

AT_WORK = "resting", "preparing", "waiting", "teaching", "taught", "set aside", "cannot"


class Standing(Struct, frozen=True):
    """What was last heard of the current job."""

    settings: Settings | None = None
    progress: Progress | None = None
    scores: tuple[tuple[float, Scored], ...] = ()  # with their times
    loss_before: float | None = None


class Office:
    """Hold `lock` to change it."""

    def __init__(self, home: Path, variables: Mapping[str, str]) -> None:
        self.home, self._variables, self.lock = home, variables, threading.Lock()
        self.invite, self.folder = home / "office.invite", home / "office.state"
        self.models = home / "models"
        self.errands: dict[str, Errand] = {}  # the last of each command
        self.review: Review | None = None
        self.choices, self.standing = Choices(), Standing()
        self.lost_choices = self.lost_change = self.has_left = self.has_removed = False
        self.cannot_save, self._given = "", self.choices  # the reason; the client's choices
        self.told, self._has_reread = State("connecting"), False  # by the running client
        self.absences, self._lookout = Absences(), ("", Lookout(home))
        self.leaving = {"erase": True, "remove_text": False}  # as it was last asked for
        self._fetch_of: tuple[str, list[Path]] = "", []  # the job, and the models there were
        self._hearing, self._restart_at = threading.Lock(), 0.0
        try:
            self.lost_change = not (home / CHOICES).exists() and (home / OUTDATED).exists()
            self.choices = read_choices(home / (OUTDATED if self.lost_change else CHOICES))
            if self.lost_change:
                self.choices = replace(self.choices, takes_part=False)
        except FileNotFoundError:
            pass
        except (OSError, ValueError):
            self.lost_choices = True
        with suppress(OSError, ValueError):
            self.standing = read_sealed(home / STANDING, Standing)

    @property
    def name(self) -> str:
        """Is empty until there is an invite."""
        with suppress(UserError):
            return read_invite(self.invite).name
        return ""

    @property
    def objection(self) -> Objection | None:
        settings = self.standing.settings
        return objection_to(settings, self.choices.policy, self.folder) if settings else None

    @property
    def state(self) -> Kind | Literal["new", "paused", "exited"]:
        if not self.choices.takes_part:
            return "paused" if self.choices.has_started else "new"
        client = self.errands.get("client")
        return "exited" if client and not client.is_running else self.told.kind

    @property
    def has_work(self) -> bool:
        """Also outside its hours, since a box that slept then would not wake for them."""
        return self.state in AT_WORK or self.is_running("check") or self.is_running("fetch")

    def look_at_folder(self) -> None:
        """May take seconds, and needs no lock."""
        choices = self.choices
        if self._lookout[0] != choices.data:
            self._lookout = choices.data, Lookout(Path(choices.data))
        look = partial(absences, Path(choices.data), choices.left_out)
        self.absences = self._lookout[1].ask(look) or Absences(is_folder_away=True)

    def is_running(self, command: str) -> bool:
        errand = self.errands.get(command)
        return bool(errand and errand.is_running)

    def fetched(self) -> list[Path]:
        found = self.models.glob("job-*/adapter_config.json"), self.models.glob("job-*/config.json")
        folders = {file.parent for each in found for file in each}
        return sorted(folders, key=lambda each: (len(each.name), each.name), reverse=True)

    @property
    def withdrawn(self) -> set[str]:
        """Names those jobs' folders in `models`."""
        return {each.stem for each in self.models.glob("job-*.withdrawn")}

    def _note_withdrawn(self, number: int) -> None:
        with suppress(OSError):  # the client tells it again
            if (folder := self.models / f"job-{number}").exists():
                folder.with_suffix(".withdrawn").touch()

    def take_invite(self, content: bytes, name: str) -> None:
        """Keeps the last one unless this is sound."""
        write_file(offered := self.home / "offered.invite", content)
        try:
            new = read_invite(offered)
        except UserError as error:
            raise UserError(
                f"{name} is not an invite, or it was damaged on the way. Choose the file ending in "
                ".invite that the operator sent you, or ask for it again."
            ) from error
        finally:
            offered.unlink()
        if new.role != "client":
            raise UserError(f"{name} invites a server. Ask the operator for your office's invite.")
        if self.name and (self.folder / CREDENTIALS_FILE).exists():
            old = read_invite(self.invite)
            if (old.root, old.name) != (new.root, new.name):
                raise UserError(
                    f"{name} is for another office, or from another operator, so nothing was "
                    f"changed. This computer takes part as {old.name}."
                )
        write_file(self.invite, content)
        self.has_left = False
        self._stop("leave")
        self.drop_check()
        self.restart_client()

    def choose(self, **changes: Any) -> None:
        """A running client stops first, so that nothing is sent under the earlier choices."""
        choices = replace(self.choices, **changes)
        if choices != self.choices or changes.get("must_reread"):
            self._stop("client")
            self._keep(choices)
            self.restart_client()

    @property
    def _in_force(self) -> Choices:
        """While a path that was left out may have a new name, no job begins without a person."""
        if not self.absences.left_out:
            return self.choices
        return replace(self.choices, policy=replace(self.choices.policy, require_consent=True))

    def restart_client(self) -> None:
        self._stop("client")
        self.told, self._has_reread = State("connecting"), False
        if not self.choices.takes_part:
            return
        self._restart_at = time.monotonic() + RESTART_SECONDS
        choices = self._given = self._in_force
        try:
            options = [*choices.text_options(self.home), "--stay", f"--fetch-to={self.models}"]
        except OSError as error:
            self.told = State("cannot", f"Its settings cannot be written: {error.strerror}.")
            return
        if self.choices.hours:
            options.append(f"--hours={self.choices.hours}")
        self._begin("client", options, hear=self._hear_client)

    def keep_client_running(self) -> None:
        if self.cannot_save or (self.choices.must_reread and self._has_reread):
            must_reread = self.choices.must_reread and not self._has_reread
            self._keep(replace(self.choices, must_reread=must_reread))
        client = self.errands.get("client")
        if self.is_running("client") and self._given.policy != self._in_force.policy:
            self.restart_client()
        is_due = not client or client.code not in (None, NEEDS_A_PERSON)
        if self.choices.takes_part and is_due and time.monotonic() >= self._restart_at:
            self.restart_client()

    def drop_check(self) -> None:
        self._stop("check")
        self.review = None

    def check(self) -> None:
        self._stop("check")
        self.review = review = Review(self.home, self.choices.reading)

        def hear(news: News) -> None:
            review.hear(news)
            self._hear(news)

        self._begin("check", self.choices.text_options(self.home), hear=hear)

    def consent(self, shown: str) -> None:
        settings = self.standing.settings
        if not settings or describe_job(settings) != shown:
            raise UserError("The job has changed since you read about it. Please read it again.")
        give_consent(settings, self.folder)

    def fetch(self) -> None:
        if (settings := self.standing.settings) and not self.is_running("fetch"):
            number = job_number(settings.id)
            self._begin("fetch", [f"--job={number}", f"--out={self.models / f'job-{number}'}"])
            self._fetch_of = settings.id, self.fetched()

    @property
    def fetch_problem(self) -> str:
        """Another job, or a model that has come since, makes it untrue."""
        fetch, settings = self.errands.get("fetch"), self.standing.settings
        is_current = settings and self._fetch_of == (settings.id, self.fetched())
        return fetch.problem if fetch and is_current else ""

    def leave(self, erase: bool, remove_text: bool) -> None:
        def finish() -> None:
            self.has_left, self.has_removed = True, remove_text
            self.invite.unlink(missing_ok=True)
            if erase:
                self._erase()

        self.leaving = {"erase": erase, "remove_text": remove_text}
        self.choose(takes_part=False)
        self._stop("check", "fetch", "leave")
        self._begin("leave", ["--remove-text"] if remove_text else [], on_success=finish)

    def erase(self) -> None:
        """Tells no server."""
        self.choose(takes_part=False)
        self.close()
        self._erase()

    def close(self) -> None:
        self._stop(*self.errands)

    def _erase(self) -> None:
        """Keeps only the models. The choices too may name clients."""
        self.review, self.choices, self.standing = None, Choices(), Standing()
        self.cannot_save = ""
        for file in self.invite, *self.home.glob("page-*"):
            file.unlink(missing_ok=True)
        with suppress(FileNotFoundError):
            shutil.rmtree(self.folder)

    def _keep(self, choices: Choices) -> None:
        """They hold at once. If they cannot be stored, the next start is paused."""
        self.choices, self.lost_choices, self.lost_change = choices, False, False
        try:
            write_choices(self.home / CHOICES, choices)
            (self.home / OUTDATED).unlink(missing_ok=True)
            self.cannot_save = ""
        except OSError as error:
            self.cannot_save = str(error.strerror)
            with suppress(OSError):
                (self.home / CHOICES).replace(self.home / OUTDATED)

    def _begin(self, command: str, options: list[str], **reactions: Any) -> None:
        options = [*options, *self.choices.node_options(), "--", str(self.invite)]
        variables = {**self._variables, **self.choices.variables()}
        self.errands[command] = Errand(command, options, variables, **reactions)

    def _stop(self, *commands: str) -> None:
        for command in commands:
            if errand := self.errands.pop(command, None):
                errand.stop()

    def _hear_client(self, news: News) -> None:
        if isinstance(news, State):
            self.told = news
        self._has_reread |= isinstance(news, Reread)
        self._hear(news)

    def _hear(self, news: News) -> None:
        with self._hearing:
            standing = self.standing
            match news:
                case Announced(settings):
                    if settings.is_withdrawn:
                        self._note_withdrawn(job_number(settings.id))
                    is_same = standing.settings and standing.settings.id == settings.id
                    standing = replace(standing if is_same else Standing(), settings=settings)
                case Withdrawn(number):
                    self._note_withdrawn(number)
                case Progress():
                    standing = replace(standing, progress=news)
                case Scored():
                    if news.loss_before is not None:
                        standing = replace(standing, loss_before=news.loss_before)
                    is_new = news not in [score for _, score in standing.scores[-1:]]
                    if is_new and (news.loss is not None or news.fixed):
                        scores = (*standing.scores, (time.time(), news))
                        standing = replace(standing, scores=scores[-KEPT_SCORES:])
            if standing != self.standing:
                self.standing = standing
                with suppress(OSError):  # the client tells it all again
                    write_file(self.home / STANDING, encode_sealed(standing), sync=False)

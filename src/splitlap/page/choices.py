"""What the manager has chosen, and the options that say so to the commands."""

import json
from pathlib import Path

import msgspec
from msgspec import Struct

from splitlap.client.hours import Hours
from splitlap.client.policy import Policy
from splitlap.page.folders import in_any_case, patterns_for
from splitlap.storage.files import encode_sealed, read_sealed, write_file


class Choices(Struct, frozen=True, forbid_unknown_fields=True):
    """A field that this release does not know may keep text from the model, so it is refused."""

    data: str = ""
    left_out: tuple[str, ...] = ()  # whole paths, which hold if another folder is chosen
    patterns: tuple[str, ...] = ()
    names: tuple[str, ...] = ()
    keep_words: tuple[str, ...] = ()
    columns: tuple[str, ...] = ()
    keep_names: bool = False
    skip_doubtful: bool = False
    test_data: str = ""
    detector: str = ""
    model: str = ""
    has_hours: bool = False
    hours_from: str = "19:00"
    hours_to: str = "07:00"
    all_weekend: bool = True
    policy: Policy = Policy(require_consent=True)  # unlike the commands, a page has a reader
    cores: int | None = None
    max_mbps: float | None = None
    proxy: str = ""
    takes_part: bool = False
    has_started: bool = False
    must_reread: bool = False

    @property
    def exclude(self) -> list[str]:
        """Single files come last, so that no pattern brings them back."""
        return [*map(in_any_case, self.patterns), *patterns_for(self.left_out, Path(self.data))]

    def as_typed(self, pattern: str) -> str:
        return next((each for each in self.patterns if in_any_case(each) == pattern), pattern)

    @property
    def hours(self) -> str:
        if not self.has_hours:
            return ""
        times = f"{self.hours_from}-{self.hours_to}"
        return f"{times}; Sat,Sun" if self.all_weekend else times

    @property
    def week(self) -> Hours:
        return Hours.parse(self.hours) if self.hours else Hours()

    @property
    def reading(self) -> tuple[object, ...]:
        """All that decides what is taught."""
        lists = self.exclude, self.names, self.keep_words, self.columns
        return self.data, self.test_data, self.keep_names, self.skip_doubtful, *lists

    def variables(self) -> dict[str, str]:
        """A proxy's address may hold a password, which a command line would show."""
        return dict.fromkeys(("https_proxy", "http_proxy"), self.proxy) if self.proxy else {}

    def node_options(self) -> list[str]:
        return _options(model=self.model, cores=self.cores, max_mbps=self.max_mbps)

    def text_options(self, home: Path) -> list[str]:
        """Writes the files that they name into `home`."""
        terms = msgspec.to_builtins(self.policy) | {
            "require_consent": self.policy.require_consent  # a policy must set some term
        }
        policy = [f"{x} = {_toml(value)}" for x, value in terms.items() if value is not None]
        names = () if self.keep_names else self.names
        return [
            *_options(
                data=self.data,
                test_data=self.test_data,
                detector=self.detector,
                keep_names=self.keep_names,
                skip_doubtful=self.skip_doubtful,
                reread=self.must_reread,
                names=_listed(home / "page-names.txt", names),
                keep_words=_listed(home / "page-words.txt", self.keep_words),
                policy=_listed(home / "page-policy.toml", tuple(policy)),
            ),
            *(f"--exclude={each}" for each in self.exclude),
            *(f"--column={each}" for each in self.columns),
        ]


class _Stored(Struct):
    choices: Choices


def read_choices(path: Path) -> Choices:
    """Raises `OSError` or `ValueError`."""
    return read_sealed(path, _Stored).choices


def write_choices(path: Path, choices: Choices) -> None:
    write_file(path, encode_sealed(_Stored(choices)))


def _options(**given: object) -> list[str]:
    flags = {f"--{name.replace('_', '-')}": value for name, value in given.items() if value}
    return [flag if value is True else f"{flag}={value}" for flag, value in flags.items()]


def _toml(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)


def _listed(path: Path, lines: tuple[str, ...]) -> Path | None:
    if not lines:
        path.unlink(missing_ok=True)
        return None
    write_file(path, "\n".join(lines).encode())
    return path

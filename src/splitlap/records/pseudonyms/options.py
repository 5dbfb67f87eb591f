"""What an office has chosen to keep from the model: names, whole files, and its test text.

These come from its own command line alone. The job comes from the operator, so a client never
reads them from there.
"""

from dataclasses import dataclass, replace
from pathlib import Path

from splitlap.errors import UserError
from splitlap.job import Job

LONGEST_LIST = 2**24  # bytes
LONGEST_NAME = 200  # characters


@dataclass(frozen=True)
class Privacy:
    # Skips the slow search for names. It is off because the model may then recite real ones. Turn
    # it on for public text, or where the names are what must be learnt: journal/pseudonyms.md.
    keep_names: bool = False
    names: Path | None = None  # the office's own list of parties, one a line
    detector: Path | None = None  # the detector's folder, for a box that cannot reach the hub
    exclude: tuple[str, ...] = ()  # patterns of files that are never read
    test_data: Path | None = None  # text that is scored in every job, and never learnt
    keep_words: Path | None = None  # words and phrases that name nobody, one a line
    # Leaves out what a reader could take in two ways. It is off because most such places are read
    # rightly, and it costs every scanned page. Turn it on if nobody will look at the places that
    # the report names: journal/cells.md.
    skip_doubtful: bool = False

    @property
    def with_names(self) -> "Privacy":
        """Reads the same files, as they are written."""
        return replace(self, keep_names=True, names=None, detector=None, keep_words=None)


PSEUDONYMS = Privacy()
KEEP_NAMES = Privacy(keep_names=True)


def local_privacy(job: Job) -> Privacy:
    """Only for whoever runs a job on their own machine, and so is every office."""
    detector = Path(job.local.detector) if job.local.detector else None
    return Privacy(keep_names=not job.local.pseudonymise, detector=detector)


def listed_names(privacy: Privacy) -> list[str]:
    return _listed(privacy.names, "--names", "name")


def kept_words(privacy: Privacy) -> list[str]:
    return _listed(privacy.keep_words, "--keep-words", "word")


def _listed(path: Path | None, option: str, entry: str) -> list[str]:
    if path is None:
        return []
    try:
        with path.open("rb") as file:
            content = file.read(LONGEST_LIST + 1)
        if len(content) > LONGEST_LIST:
            raise UserError(
                f"{option} {path} is over {LONGEST_LIST >> 20} MiB. Give only {entry}s."
            )
        lines = content.decode("utf-8-sig").splitlines()
    except OSError as error:
        raise UserError(
            f"cannot read {option} {path}: {error.strerror}. Check the path."
        ) from error
    except UnicodeDecodeError as error:
        raise UserError(f"{option} {path} is not UTF-8 text. Save it as that.") from error
    for number, line in enumerate(lines, 1):
        if len(line) > LONGEST_NAME or "\0" in line:
            raise UserError(
                f"line {number} of {option} {path} is no {entry}. Give one a line, in UTF-8."
            )
    return sorted({line.strip() for line in lines} - {""})

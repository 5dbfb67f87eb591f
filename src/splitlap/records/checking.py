"""Refuses an office's options before any slow work."""

from collections.abc import Collection, Sequence
from pathlib import Path

from splitlap.errors import UserError
from splitlap.records.exclusions import Exclusions
from splitlap.records.folder import list_files
from splitlap.records.pseudonyms.options import Privacy, kept_words, listed_names
from splitlap.records.report import Report
from splitlap.records.withheld import require_apart, withheld
from splitlap.storage.lookout import hangs


def require_usable(
    privacy: Privacy, data: Path, columns: Sequence[str], away: Collection[Path] = ()
) -> None:
    """The paths that are `away` for now are checked when they are read."""
    exclude, test_data = privacy.exclude, privacy.test_data
    if privacy.names not in (None, *away) and not listed_names(privacy):
        raise UserError(f"--names {privacy.names} lists nobody. Fill it, or leave the option out.")
    if privacy.keep_words not in (None, *away) and not kept_words(privacy):
        raise UserError(
            f"--keep-words {privacy.keep_words} lists no word. Fill it, or leave the option out."
        )
    if answers := not (data in away and hangs(data)):
        Exclusions(data, exclude, to_read=False)  # refuses bad patterns
    if test_data:
        require_apart(test_data, data)
    if test_data and test_data not in away:
        if answers or exclude:
            _require_none_excluded(test_data, data, exclude)
        withheld(privacy, columns)


def _require_none_excluded(test_data: Path, data: Path, patterns: Sequence[str]) -> None:
    """Refuses a test folder within the data if a pattern for that names one of its files."""
    of_data = Exclusions(data, patterns, to_read=False)
    for name, path in list_files(test_data, Report(), None, patterns):
        if of_data.excludes(path):
            raise UserError(
                f"--exclude names {name} of the test folder by its path in --data. Write the "
                "pattern from the test folder, or drop it: test text is never learnt."
            )

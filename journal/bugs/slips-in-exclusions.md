# Sealed files were read through a link, or after a slip

**Found** by the independent tests of the readers. Files were read through a link in a linked share, under `--exclude '#1042 Harrow/'`, under patterns in single quotes or with `\*`, and under `.SplitlapIgnore`.

**Cause.** A link's target outside the data folder met none of its rules. Options were parsed as lines of a file. The checks for slips listed the few forms that had been seen.

**Fix.** A target is also judged by each path by which the data folder's links reach it, which costs one more walk of a folder that has links outwards. An option is never a comment. A comment or an exception that spells a kept entry's name is refused. A backslash may stand only before a bracket, `#`, `!` or a space, and no name may stand in any kind of quotes. Each folder's listing is searched for a misnamed ignore file.

**Test.** `tests/records/test_exclusion_slips.py`.

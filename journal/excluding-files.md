# Excluding files

## The problem

An office could keep a folder such as `SEALED` out only by moving it, and during a job only by also giving `--reread`, which teaches every other change in the folder.

## Matching

`pathspec` turns each pattern into an expression that also matches everything inside a matched folder. With nested ignore files that would fail open: a deeper `!sub/` would bring back `sub/x.pdf`,
which a higher `*.pdf` excludes. So each folder on a path is judged by itself, as git does. A seeded test compares 400 random pairs of ignore files with `git ls-files`.
It found one more difference: the library takes `a/**/` for `a/`.

A pattern that matches nothing is a silent leak. Forms that can only be mistakes, such as backslashes between folders, are refused. The report names any other idle pattern, such as `sealed/` or `Re X [2021]`.
Ignoring case was rejected, since a negation would then bring back more than in git. A run in an ASCII locale showed that names are not decoded there, so `Müller` could not have matched. They are now decoded first.

Ignore files above the data folder count too. Otherwise `evaluate --data notes/SEALED` would read it, and so would the offices of a local run.

## Withdrawing

A reread with the patterns was rejected: it takes the other changes, and may search for names for hours. The manifest already lists the lines that each file held, so the snapshot is copied without those that only the excluded files held. No file is opened.

A paragraph that a kept file shares stays. The other choice would erase every letterhead, and could not be made for a file that was excluded from the start without opening it.

## Noticing

The office checks before each tensor leaves. Processor time, with ten patterns on a local disk, in one run on busy cores:

| | 1,000 files in 10 folders | 10,000 files in 1,000 folders |
|---|---|---|
| Match every name | 76 ms | 644 ms |
| `stat` each folder and its ignore file | 0.09 ms | 7.4 ms |
| `stat` the known ignore files | 0.007 ms | 0.004 ms |

So names are matched only after a `stat` shows a change. The last row is done every time. The others are too while they take under 5 ms, and otherwise get a fiftieth of the time.
inotify was rejected, since it does not see changes that other machines make to a share.

The first version stopped the office whenever the ignore file's `stat` failed, and so at every outage of a share, even with no ignore file. A folder that is out of reach now stops only a reading.

## Left open

A local run that deals one corpus keeps no record of which file a document came from. It obeys the ignore files as it deals, and refuses to resume once a dealt file is excluded.

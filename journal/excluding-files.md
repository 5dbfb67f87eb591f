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

## Following moves

A trial on a running cluster found that the watch knew only the folders that the snapshot came from. A matter that was moved into a new folder, which got its own ignore file three seconds later,
was trained on until a restart. So was any that reached an excluded folder in two moves. Now, once a file is gone from its place, every folder is listed and watched.
A seeded test makes random moves, folders and ignore files, and compares the watch with a fresh listing after each. The first version failed it at the fourth step.

Any change to a folder, even Word's lock file, also had every name matched again, on the thread that trains. That time counted towards the rest, so the next look at the folders came a minute or ten later.
Now a changed folder costs a look at its own files, and only a changed ignore file costs a look at all. The rest follows the quicker of the last two rounds of `stat`, so one that hangs does not prolong it.
Processor time for 20,000 files in 2,500 folders on a local disk, in one run each on busy cores:

| the look after | before | now |
|---|---|---|
| No change | 0.020 s | 0.017 s |
| A lock file, with no ignore file | 1.2 s | 0.023 s |
| A lock file, with 200 patterns | 12 s | 0.023 s |
| A deleted file | 2.6 s | 0.19 s |
| A new ignore file of 200 patterns | 11 s | 10 s |
| A start with no ignore file, all told | 2.5 s | 3.2 s |

A pattern that was mistyped during a job, such as `smith/`, was never named, since only a reading reported those. The client now names them at its start and when an ignore file changes.

A link was judged by its own path and its last target. With `SEALED` itself a link to a share, a link to `SEALED/x.txt` was read. Each path on the way is now judged.

## A file that is edited and then moved

[One rule](what-a-reading-owes.md) has since replaced the guesses from here on.

Its size and time no longer show it, and an excluded file may not be opened. At first only the last of these was built.

| a file that has gone is taken to be | why not |
|---|---|
| One with its inode | Editors save by replacing the file, and a move between disks copies it. |
| Any excluded file that was written since | With a busy `SEALED`, any deletion, or the instant of a save, would withdraw a file for the rest of the job. |
| Any excluded file of its name | Every matter has a `notes.docx`. |
| An excluded file of its name that was written since it was read, unless it is found unchanged elsewhere | Chosen. A stamp now has the time of its reading, less an hour for a share's clock. |

Nothing links a file that is both edited and renamed. It was only named in the log, which nobody reads on a box that runs as a service, and its text was still sent.
So the second row now applies to what the last cannot trace. Its rejection had weighed the two errors alike: one leaves a deleted or renamed file out of one job, and the other teaches sealed text for good.

- The instant of a save is told from a removal by a second look, a second later.
- A share that is down must not cost its text. The first test for that was an empty folder, which would have missed the last file to leave one. It is now a folder that has not changed since the reading.
- A reread needs no guess, since it sees which text is gone. A dealt run makes none, since it could only refuse to resume.
- This rule allows nothing for a share's clock, or a folder that was copied just before its reading would lose every deleted file. If that clock is behind, an edit within that time of the reading is still only named.

## What a moved file leaves behind

Of 26 stories of moves, each at an office that ran on and at one that restarted, four left excluded text in training with no word in the log. In each, something else passed for the file.

- **An editor's backup** (`a.txt~`, `a.bak`) has the old size and time, so the file counted as found in the open. Now only a file with the same suffix does.
- **A stub or a new file at the old path** meant that the file was never looked for. Taking every changed file for a new one would withdraw each edited one that an excluded mirror also holds.
  Notes mostly grow and stubs are short, so only a file that has shrunk is withdrawn, if it is found by size, time and suffix. That takes a shortened file with such a mirror too. Any other that may have moved is named.

Five other stories withdraw too much once an excluded file has been written: a file that is edited and moved in the open, in either order, a folder that is moved by a copy with new times, and a file or a folder that is away for over a second.
Tracing those by name would teach a sealed `notes.docx` whenever a new matter got its own, so they stay.

## Left open

Where it is unsure, the office withdraws. That takes a file that was moved out of a folder which is then excluded, and a renamed one that has a copy of the same size and time in an excluded folder.
Their text returns with the next job. During a job, `check` shows the idle patterns of the last reading.

A local run that deals one corpus keeps no record of which file a document came from. It obeys the ignore files as it deals, and refuses to resume once a dealt file is excluded.

# Upgrades without a stop

## The problem

Each upgrade stopped the job for everyone. An office heard of a release only by being refused, and its timer then installed over the running one. One broken wheel would have ended 400 offices, each of which needs a person to mend it.

## Beside the old release

| option | verdict |
|---|---|
| A whole environment for each release | Copies and downloads torch for every upgrade: 754 MB on disk. Not built. |
| A `current` link that the units follow | A later `pip install .` by hand, as the docs of 0.2.0 have it, would change nothing. Not built. |
| **A thin environment that shares the first one's packages through a `.pth` file, with `bin/splitlap` as the link** | `pip` installs only what has changed, and an install by hand replaces the link. |

The timer's program is a copy that imports nothing of splitlap, so the release on trial cannot break the way back.

`splitlap check` was the first idea for the test before the switch. It reads the whole folder, and would write state in the new release's way before that is trusted. So the test only imports the client, and the real one is training:
the client notes when it gets work, when it fails, and when some is saved. systemd's count of restarts covers a crash that leaves no note.

A client that hangs before it gets any work is not caught. An outage of the servers that begins between the first trip and the first save sends a sound release back for a day.

## Waves

Waves by the clock would spread a release that nobody had kept. Waves by evidence alone would wait for ever for an office that has no timer, or is away.
So the timer leaves a report, which the client sends in each handshake, and only offices that are present and have one get a place. Every server derives the same wave from the sightings, so no server leads, and nothing more is stored.
The release travels in the answer that an office already fetches each minute for revocations.

## What was left out

- **A range of protocol versions.** A later release can send today's number until the level is raised, with its newer ones in another header, which this one ignores.
- **Sending offices only their own keys.** No new job key may be used before `--finish`, which covers it.

So what ships now is the level, and the refusal of a server or command that is older than it. No release has yet had to keep to that rule.

## Kernels in the wheel

Each caller had its own compiler flags, so nothing could list the builds. They are now one table, of 34 builds.

## What the test found

`audit` on a cluster that was still training reported that *saved* was violated, since it read checkpoint 96 and then logs that had reached 99. It refused only a running `run`. It now refuses both.

An independent test found three more, with real wheels. Being told of an older release erased that one's environment, which was the way back. `install` after an upgrade tied the units to that release.
And an office that had had no work counted as having kept the release, so a broken one could pass through every wave.

The units have not run under a live systemd: the tests stand in for `systemctl`.

## The first release that had to keep to it

0.5.0 adds messages and job keys, and no sender had ever read the level. It was also empty on every cluster that had never been upgraded, so it could not tell a new cluster from an old one.

| option | verdict |
|---|---|
| A flag for each feature in each server's reports, as 0.4.0's `can_hold` | It says nothing of the offices, and each new message needs its own. Not built. |
| Asking each office's release, and training old ones by the old rules | Two sets of rules in one generation. Not built. |
| **One flag for each generation, `Begin.upgraded`** | `init` and `run` store the level. `--finish` makes the tier regroup, and from then on an older office is told to upgrade and counts as away. |

The price is that an operator who never runs `--finish` keeps the old rules, so `status` says so. `test_last_release.py` takes a training cluster of 0.4.0 through the documented steps.

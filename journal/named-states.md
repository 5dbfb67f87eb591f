# Named states, and the most tangled functions

## The problem

The leader was the most edited file, and its two central functions could not be read.
`Leader._advance` had 98 branches, and mixed what it decided with what it did. `Crew.follow` had 62,
and called offices late, ahead, behind, few and resting without saying which an office was. A trip's
stage was inferred from four fields, as `trip.output and trip.gradient is None`.

`python -m benchmarks.branches` counts each `if`, loop, case, `and` and `or`.

## What was done

| function | before | after | how |
|---|---|---|---|
| `Leader._advance` | 98 | 12 | It fills a `Situation`, `decide` (18) returns an `Action`, and `_do` carries that out. |
| `Page._visit` | 78 | 5 | Open, label, children, close |
| `Reading.parts` | 75 | 9 | Read, split, leave out what is learnt, write |
| `rtf.clean` | 64 | 7 | Control words, text and labels each have a method. |
| `Crew.follow` | 62 | 10 | Each office gets one `OfficeState`. The record of turns is a `TurnBook`, which can go as one. |
| `Segment.__init__` | 60 | 6 | What a reread must notice is an object of its own. |
| `Ranking._judged` | 47 | 15 | A `Contest`, and one method for each outcome |
| `open_snapshot` | 46 | 17 | Its 14 optional parameters are one `Options`. |
| `Failover._steer` | 40 | 3 | One method for each reason to regroup |
| Eight more in the training path | 25 to 33 | 7 to 19 | |

No function has 50 branches now, where six had. The worst are `pdf._page` (47) and the pseudonyms'
`_continues` (45), which are lists of cases. In the protocol they are two of recovery, at 34 and 30.

The parts of the leader and of a server change only their own state. `Session` and `Trip` are still
records that several parts write. `Session`'s fields are grouped by the file that keeps them.

| choice | why |
|---|---|
| A `Situation` is plain values, and not the leader itself | A test is then one line of words, and `test_named_states.py` has twenty. |
| A trip's slot is no stage | It may come with the credit, before the forward pass, or after the gradient. |
| A trip that has ended keeps its stage | Its bytes are in use until its pass ends, and the stage says so. |
| An element's children come from a generator | A second frame for each level would have halved the depth of page that can be read. |
| `records/` has three modules as its interface, and no new folders | Moving its 120 files would give the same rule, and change as many files of tests. The detector has its own module because it loads torch. |

Other packages took 103 names from 35 modules of `records/`. They take 78 from three, and two import
rules keep it so. That is still wide: scoring, exclusions and a local run's deal each need a handful.

## What it cost

The first version made a visit to 5,000 offices 60% slower (7.4 to 12.0 ms), and a poll of 16 servers
40% (37 to 52 µs). No test or probe showed that. It classified each office by a call, and summed the
crew's text eight times. With states as sets, the visit is 9% slower than before and the poll 20%,
which is the price of filling the whole `Situation` each time.

The training path no longer multiplies by truth values. About 85 such products are left elsewhere,
most of them in the readers and in words for people.

It also cost lines: see [the size of the source](source-size.md).

## Showing that nothing changed

Each step left `python -m benchmarks.unchanged` identical. The leader and the trips were also compared
on 68 and 63 seeds of each kind of fault. For `records/`, both versions
also ran 1,790 tests, with a digest of every result: 5,249 snapshots, 422 pages and 43 RTF files were
the same. So were the 5,000 random pages and 10,000 random RTF files of the new probe, `readers`.

**A wrong guess.** The lockstep probe differed after the first step, which looked like a fault of the
refactor. But it also differed between two runs of one commit, by 1e-6, on nine busy cores. On one
core it repeats, so it now pins itself to one. The likely cause is that a node's threads follow the
machine's load, and their sums round differently.

## Peers older than 0.4.0

Their code went: the members' lease, merges with no ages, and the server that turned anchors off for
the tier. That is 122 lines, and `revoke` no longer waits six minutes for a silent server.

The protocol's number has not changed since 0.2.0, so nothing kept such a server out of a tier whose
upgrade was unfinished. It would have stepped at other merges. Servers now refuse it, both ways.

# Regrouping from memory

## The problem

[The first full-size table](where-the-time-goes.md) had a follower killed at peak, and started again. It was the main job at rank 64 (a checkpoint of 650 MB), on 16 machines with 400 offices. One run.
Seconds count from the moment that the others' links broke.

| the death | half of the servers | the last | spent on |
|---|---|---|---|
| The salvage is committed | | 12.8 | Rebuilding and hashing the last checkpoint at the leader, and then at each follower; sealing the merge likewise; three copies |
| The next generation has met | 15.6 | 15.7 | Rebuilding and hashing that salvage again, twice in turn |
| First trip accepted | 20.7 | 32.6 | Every office fetched the whole shared block, 9.4 MB where a merge's news is 0.6 |
| First update | 23.9 | 34.3 | |

| its return | seconds | spent on |
|---|---|---|
| The joiner fetches the newest checkpoint | beside the training | |
| Drain | 8 | |
| Checkpoint | 20 | Gathering the moments, sealing, three copies |
| Meeting | 12 | The joiner fetches that one, while all wait |
| Refill | 6 | |

The servers were idle for 85 to 90% of both. So they mostly waited, and the cure is in how they coordinate.

The death also **undid 716 trips, or 46 s of work,** which is more than it stopped the tier for. It came 16 s after a checkpoint's barrier. That merge did not count as whole until its moments had been gathered, which takes 19 s beside busy lanes, so the survivors fell back on the merge before.

**The limit.** A killed process is noticed at once. Three copies of 650 MB take about 1 s to hash and write here, and 3 s on those machines. A joiner needs 210 MB of weights, or 1.7 s at a gigabit.

## The options

| design | a death stops the tier for | a join | why not |
|---|---|---|---|
| Commit first, and then meet (before) | 24 s | 41 to 46 s | |
| **Go on from memory, and save later** (20e96f6b) | 2.3 s in a small trial, with no disk on the path. Two survivors of three kept their work, and so did a tier whose score held up a save | 2.6 s there | After a crash all sides must resume from a *saved* step. They resumed from one that no disk had. It was built, passed every check that we had, and was taken back |
| **Meet first, commit, and then let the offices in. With no failure, go on from memory** | see below | see below | Chosen |
| A salvage that links to the last checkpoint's moments on disk | A third of the bytes to write | | Not built. It needs a new format, and a holder may be the server that died |
| Members change within a generation | Only the dead server's own trips | No drain | Not built: see the end |

The trial was `many_offices` with 4 servers, 12 offices and a checkpoint of 150 MB, on three cores. Its figure is the longest pause between two trips' ends.

No check had the promise's sentence in it: the simulator and the audit followed each gradient, and every one was counted once. The simulator now requires that, after a failure, each Welcome names a checkpoint which has the generation's start.

## What changed

| change | what it takes off the path, by the table above |
|---|---|
| A checkpoint that a server made itself is used as it lies in memory. Only the offices' block can differ between processors, so the leader sends a digest of that | Four rebuildings and hashings in turn, of about 1.5 s each |
| Survivors compare digests of the weights, and only the leader seals | One sealing in turn, and fourteen beside it |
| The members meet and build their optimizers before the save, not after | Nothing by itself, but a member that lacks the merge gets it over the meeting's connections, without the moments |
| The last generation's news go with the salvage | The whole block's download, about 4 s |
| A barrier's merge is kept at once, with the moments of the gathering before | Up to a merge of undone work, in the 19 s after each barrier |
| A join, or a slow server's sitting out, ends the generation at a plain merge | The checkpoint, and the joiner's second fetch: about 30 s |
| A joiner is not asked to fetch while a checkpoint is open | A second fetch, with all waiting |

They landed together, so those parts are read from the first table, and were not timed one by one.

A planned regrouping from memory has the moments of the last checkpoint, as a salvage does, and counts against the same allowance of one version in eight. Below 100 MB a save takes about a second, so a small job still commits first, and keeps its moments exact.
A server that is leaving also has the tier commit first, since all of them may be.

**Two special cases went.** A slow server stayed until the others had waited as long as a regrouping takes, and a cold start waited that long for servers that were loading. Both were there because a regrouping was dear.

## What it costs now

One run at 7c9945e3, of the main job at rank 128 on 16 machines. The adapter is twice the first table's, the machines were slower, and no checkpoint had been made yet, so the two do not compare.

| seconds from the kill, or from the drain's end | a death | a join |
|---|---|---|
| The members have resumed | 9.5 | 8.2 |
| The salvage is committed | 19.8 | none |
| First trip accepted | 25 | 8.4 |
| First update | 32 | 10 |
| The joiners have resumed, beside the training | | 20.6 |

So a join stops the tier for about 10 s, and **a death is far from its goal of little more than 6.** One drain also idled for 38 s on one slow server.
Two things came of that run, and neither has been measured at this size. Drawing the untrained weights took 4.5 s of each resumption, and is now done once. And the salvage's scoring sent each office the whole block, which it now scores as it has it.

In the small trial above, the longest pause is 3.4 s for the leader's death and 3.3 s for its return. The slowest 1% of trips took 19 s there, against 5 s when calm.
A small job's server at a tenth of its speed still leaves three servers 56% of their pace in the first 27 s, and two thirds after that.

## What stands in the way

**The work since the last whole merge is done again.** In the main job a version takes 9 s and a merge 27, and a contribution joins a merge up to one late. So a death undoes about 30 s on average, whatever the regrouping costs.
Keeping each version instead would spare nothing, since a trip whose office's half is lost is sent again. The survivors would have to finish the generation without the dead server: share out its part of the optimizer, step the open version, and collect their own offices' contributions. That changes the members of a running generation, which the leader's rules, the audit's sums and the loans all take to be fixed.
At one death a day, 30 s is 0.03%.

**Two survivors of three roll back,** since a step is saved only with three copies.

## The save in a death's way

A later run at rank 128 (a checkpoint of 1.2 GB, 16 machines of four cores) killed a follower. No office was let in for 26 s:

| seconds | spent on |
|---|---|
| 3.3 | The election, the leader's hash of its offer, and only then the followers' |
| 3.6 | Meeting, and building the optimizers |
| 4.6 | The leader builds the files, and hashes one after another |
| 12.5 | Each holder builds them, hashes them to compare, hashes them again to write, and writes one after another |
| 2.3 | The commit |

So two thirds were one core hashing and faulting pages in, while three stood idle. Now each file is hashed once, beside the others, the files are written side by side, and their buffers have huge pages. Survivors hash their offers as soon as the generation fails.

| 1.2 GB on three cores here, three runs in a row | sealing | a holder's store |
|---|---|---|
| Before | 1.8, 1.7, 1.7 s | 7.1, 3.4, 3.6 s |
| Now | 1.7, 0.7, 0.8 s | 3.5, 1.3, 1.4 s |

Each first run touches memory that the machine had not used. The changes were timed only together.
The floor is now SHA-256 of the optimizer's file, twice in turn, and the disk. A digest in pieces would use every core, but needs a new manifest. A salvage could also leave out its zeroed momentum, a sixth of the bytes.

## A death while the start is scored

A merge was not offered while the start's score held up a barrier, so such a death rolled back. That was the first 5 s of a job, and up to 15 s after each restart: just when a second death is likeliest.
[The first try](server-loss.md#the-first-death-of-a-large-job) had lost the base's score. Since then, a leader scores a base that checkpoints have overtaken, and has offices score whichever kept checkpoint they lack for a comparison. So the rule had outlived its reason, and was deleted.

## Deferred steps count as missed

A salvage drops what [a lag had deferred](deferred-steps.md), up to 20 versions' worth, but counted only the 2 of the momentum towards its one version in eight. With a death every 30 versions, and a checkpoint just before each, half of the learning would have gone unnoticed, by SOAP's own recurrence.
They now count, though no more than the versions since the last salvage. Without that limit, the joins of a job's first minutes would spend the allowance, and every merge would wait for the moments.
To take the deferred part at once in a planned regrouping was not tried: it is a step of up to 13 times the usual length.

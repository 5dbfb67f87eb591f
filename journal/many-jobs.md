# Many jobs on one enrolment

## The problem

A cluster was one job. Each quarter meant a new root key, 400 new secret files and 400 boxes to touch. Putting a second
job into the same registry would not do: its checkpoint 1 would have pruned the first job's copies, its generation 1 would
have looked to every server like a registry restored from the past, and each office would have gone on with last quarter's snapshot.

The options below were weighed by their counter-examples, not by measurement. Those marked have a test.

## What names the current job

| option | what breaks it |
|---|---|
| A key of its own, and a commit record for each job | `resume` writes the old record while `submit` writes the pointer, and both succeed. A leader of the old job can still commit. |
| One series of generations and checkpoints across all jobs | Nothing in the registry. But job 2 would begin at checkpoint 38, and "checkpoint 0" and "generation 0" have a meaning in the leader, the audit and recovery. |
| **The commit record itself** | Nothing found. One compare-and-swap moves on, fences the old leader (test), and settles a race with `resume`. |

Before that swap, `submit` writes only the new job's own keys and a copy of the old commit. A crash after any number of those
writes leaves job 1 current and whole (test). The first job keeps the keys and folders of release 0.1.0, so nothing is migrated.

The first plan ordered commits by job number. `resume --job 1` after job 2 then looks like an outdated registry, so the order is a count of moves.

A job's id is its number and six random digits. With the number alone, two `submit`s at once would write the same key, and after
a restore from a backup an office would find a snapshot of a forgotten job 2 in the new one's folder.

## Keeping messages apart

A server's process serves one job, and starts itself again with `exec` for the next. Changing models within the process lost: lanes must
fork before any thread starts, and a freed model does not give its memory back. So an office's connection belongs to one job,
which its first message names. Servers dial each other on a path that holds the id. Offices do change jobs within their process.

A server that is cut off from the registry may still name the last job, which would have made an office leave the new one. So it says
that it is out of touch, and an office then takes no change of job and no ending from its greeting (test).

An office without `--stay` that waits on a stopped job exits when another takes its place: it agreed to one job. With `--stay`, an error
of one job is retried every ten minutes and does not end the process. That brought back two copies of one office evicting each other, so
that refusal still ends it (test).

## Going on from an adapter

Only servers read it, since an office is sent its whole block anyway. A larger rank keeps fresh random rows of A and zero columns
of B, so the function is unchanged (test, against stock `peft`). From a rank-16 export of pythia-14m with one client layer, a job with
rank 24 and three layers first scored 0.788365 on 1,663 held-out tokens. Stock `peft` gave that export 0.788365 too.

| way to the servers | what breaks it |
|---|---|
| Through etcd | A value holds 1.5 MB. phi-1_5's adapter is over a hundred times that. |
| The operator copies it | 16 machines to touch each quarter. |
| **One transfer of a folder by digest** | At `init` no server is up. So a server holds a lease that names what it lacks, and `invite` and `status` send it. |

The same transfer takes a base model to a server or an office with no hub, and the detector to an office. The detector's digests are the
office's own, or an operator could hand out one that finds no names.

The hub's client lists a commit's files with no time limit, so behind a firewall that swallows packets the fallback would never have come.
One call with a limit of 15 s now goes first.

## Upgrades

A refusal for the protocol is now HTTP 426, where it was 403. Offices of 0.1.0 give up only at 403, so even they wait and print the release that they need.

A timer that always installs the newest release would put an office ahead of its servers. One that installs whatever the servers name
would let an operator take an office back to 0.1.0, which has no pseudonyms. It installs the named release only if that is newer.

uvloop has no `happy_eyeballs_delay`, so the dialler calls the standard library's race behind that option.

## A stranger who has trained under an office's name

To the servers, the rightful office then looks like one that lost its disk and changed a file. Admitting either with all its text would
let the second learn its text twice. Digests of documents would tell them apart, but would let an operator test guesses at real names.
So the office says which it is, with `--reread-all`, and the refusal tells it so.

## Seen through the commands

On one machine with etcd: three servers and five offices enrolled once and ran pythia-14m, then a job from its export with another cut and rank,
then pythia-31m. A server was killed in each, and each audit held. One server and one office had no hub. After etcd was erased, `recover` from one
server's folder brought back every job, and job 1's export had the same bytes as before.

A job that 0.1.0 had stopped at 177 of 1,056 micro-batches was upgraded, set aside for a second job, and then resumed to its end, with no new invite.

Two copies of one office on 1 Mbit/s links, with round trips from 0.1 to 2.4 s: in each of four trials one copy exited within 10 to 25 s, and the other trained on.

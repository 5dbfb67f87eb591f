# The checkpoint, the exchange, and what a death costs

## The problem

In the main job, at rank 128 on 16 servers, a checkpoint took 54 s with no disk 1% busy. A version's exchange took 6 to 8 s. The leader's death undid 621 trips.

| each server, at a gigabit | MB | the limit, s | 8f9c5fa7 on Zen 4, s |
|---|---|---|---|
| A step's gradients, and then its changes | 105 each | 0.85 each | 4.7 and 3.5 |
| The optimizer's state | 710 | 5.7 | 23 to 28 |
| From the last server's copy to the commit | 1,200, hashed twice in turn and written | about 1.5 | 12 to 15 |

## Where it went

- **New memory.** These virtual machines give freed pages back to their host, so a gigabyte of new pages costs 2 s, and one that is in use 0.1. Three threads fault them in 2.7 times as fast.
  A checkpoint took 1.2 GB on every server, as much again at the leader and then at each holder, and once more in the kernel's cache. Half a gigabyte took 0.9 and 1.6 s to write and sync through that cache, and 0.2 and 0.3 past it.
- **The GIL.** In 25 s of a trace on one of the sixteen, the stepping thread ran for 2.5 s, queued for a core for 1.1, and slept on locks 6,332 times, for 2.8 s. That is 0.45 ms each, and Python's TLS lets go of the GIL at every 16 KiB.
  It waited 8.5 s more for the other servers, which did the same. [An earlier trial](idle-cores.md#the-exchanges-own-hand-overs) on one machine had not shown it.
- **Zeros.** A seventh of the state was a mean that a lagging block never uses.

## What changed

1. **Files are not copied.** The state is gathered straight into its file: first the tensors' names, and then one exchange for each width of number. The leader and the holders hash and write those very pages, past the cache.
   The weights are copied once, on several threads, while the state crosses. The unused mean is left out. The files are plain safetensors in another order, so the format's number stays.
2. **One call decrypts all the records that have arrived** (`records.c`), by the connection that Python's `ssl` has made, and chunks are four times as large. Nothing changes on the wire.
   It finds that connection in CPython's object, checks the fields on both sides of it, and otherwise reads as before. So does a Python that has OpenSSL built in. **That call [was deleted again](#the-one-call-is-gone),** and the larger chunks stay.
3. [Every member of a large job writes the newest checkpoint out](bugs/a-power-cut-fetches-through-three.md).
4. `export` downloads no optimizer's state, and `status`, `audit` and the check of a job's ancestors no tensors. They had each fetched 1.2 GB. That was not timed.

`python -m benchmarks.studies.saves DIR --batch 8 --offices 4 --rank 256` has 25M weights and four servers, which here shared three cores with the offices. The three versions ran in turn, three times.

| seconds | before | with 1 | with 1 and 2 |
|---|---|---|---|
| Reduce | 0.43, 0.37, 0.38 | 0.43, 0.40, 0.35 | 0.35, 0.32, 0.36 |
| Gather | 0.31, 0.22, 0.33 | 0.31, 0.29, 0.24 | 0.23, 0.21, 0.22 |
| A checkpoint | 13.2, 13.9, 13.5 | 8.2, 7.4, 7.1 | 7.2, 6.8, 6.7 |
| Of that, from the last copy to the commit | 4.5, 6.0, 6.1 | 1.1, 0.9, 1.3 | 1.2, 1.1, 0.9 |
| From the leader's death to the salvage's commit | 5.5, none, 4.7 | 4.2, 3.8, 3.7 | 3.3, 3.7, 3.8 |
| To the first trip that is applied | 8.8, 5.9, 8.9 | 8.9, 8.5, 6.7 | 7.6, 5.3, 8.3 |

The second old run let offices in with no commit, so it had rolled back. The last row is mostly passes on crowded cores, and shows no gain.

On sixteen real servers, one run of 4274ce97 had both changes. Its job had 150 offices, and hosts take more at some hours, so this is only roughly comparable.

| the main pass, s | 8f9c5fa7 | 4274ce97 | the limit |
|---|---|---|---|
| Reduce; gather. Medians of a generation's versions | 3.9; 3.8 | 2.6; 2.7 | 0.85; 0.85 |
| The state crosses, beside a step | 23 to 24 | 11 to 14 | 6.6 |
| From the last copy to the commit | 12 | under 2 | 1.5 |
| A checkpoint, from its barrier | 52 to 54 | 22 and 28 | about 11 |

## The one call is gone

It read a private struct of CPython, and the package allows every later Python. Its check showed that two neighbouring fields were as expected, and not that the one between them was OpenSSL's connection, or that the function came from the library that had made it.
It also went round the lock that free-threaded builds take. A wrong guess would write through a wild pointer, in the process that holds the weights.

Its gain was never measured alone. With the larger chunks, the table above gives it at most a sixth of a reduce, a quarter of a gather and a tenth of a checkpoint. On sixteen servers both changes together took 2.4 s off an exchange, most of which is hidden beside passes. That is the most that its loss can cost, and it has not been measured there.

## What stands in the way

**The exchange misses its 2 s.** Each half ends when the slowest of sixteen has, and counts that server's late start, and then its optimizer, which took 1 to 1.5 s where the median took 0.4.
With lanes that were running dry, the old code's halves took 1.5 and 1.3 s. So busy cores are most of the rest: the thread that steps, and the machines' tunnels, queue behind the lanes.

| not built | why |
|---|---|
| Records of our own, under a key from the TLS session | The promise says that every link is mutual TLS |
| A helper of the crew sleeps during an exchange | It is a few lines, and was not measured. It takes up to an eighth of the cores for a third of the time, and the exchange is hidden beside passes |
| The state goes only to the holders | Each still receives all of it, so it is no quicker, and no other server could then salvage |
| A salvage saves only weights and ledger first | It needs a new format. With no copies, the moments add one hash and one write, about a second |
| Hashing on every server before the leader seals | About half a second of a death |

**A death undoes up to five versions and a half, and misses its two.** The 621 trips were no failed salvage. Only a merge can be salvaged, and at rank 128 a merge needs 513 micro-batches to hide each office's text, which is five versions.
In the next run the leader died three versions after a checkpoint, with no merge since, so that death rightly rolled back.
Merges whose sum only waits could come every second version, and the salvage would step that sum with noise. But merging and folding are 0.9% of the servers' cores, and would be about 2%. That is a quarter of an hour a day, to spare 15 s at each death.
It would also change what the offices' layer learns, which was not scored.

**`export` took 41 s.** Writing and checking phi-1_5's adapter of rank 128 takes 6.5 to 6.9 s here, after some seconds of imports, so most was probably the download, which is now 434 MB.
On crowded cores, `torch.allclose` was two thirds of that check. Comparing bits instead took 7.8, 5.8 and 6.5 s on quiet ones, in turn with the old, and was not kept.

## Handing on from memory stays

In the run of 8f9c5fa7, eight hand-ons had the next generation's first trip accepted 4 to 6 s after the last had ended. A commit first would add a checkpoint on idle lanes, which is now 10 s at the least.
The joiner would then fetch that one, for 10 s more at a gigabit, with all waiting. Its price is that the work is saved half a minute later, which a power cut then undoes.

# The last office's return after a server's loss

## The problem

With 400 offices, updates resumed in time after a fault, but the last office waited 11-30 s for a
gradient, and a minute after a power loss ([fault-check.md](fault-check.md)).

The guesses were back-off, TLS handshakes, the block in the welcome, and closing every connection at each
generation. **All were wrong.** In the recordings, 97% of the offices were welcomed within 0.2 s of the
first after a kill. So keeping connections across a generation could gain almost nothing, and was not built.

## The causes

| cause | how it showed | cure |
|---|---|---|
| After an outage, offices wait at the first servers to listen. | 79 on one server, 2 on another | An office that waited for the generation is sent to its last server, if that is a member. |
| The first offices take all the credit, or the head of the queue. | 45% of the offices had no credit for seconds. | A session has one trip in flight until its first result. |
| An office that moved began anew at the data plan's clock, so it was the last. Steady moves stopped the clock. | Every 22 s the tier ran dry, once to 27 trips in flight. | It keeps its lead. |
| A server that was left out held its offices for 8 s. | A second wave of welcomes | It turns them away once the registry shows a generation without it. |
| An office dialled the paused server, and a job with no checkpoint waits for every office. | One welcome at 20.8 s | A greeting gets 2.5 s, doubling to suit a slow link. |
| Servers notice a paused leader up to 0.9 s apart. The first to notice found no majority, and resigned. | One more regrouping, in both trials | The wait for the others counts from the last to arrive. |

The one-trip start needs the kept lead. In the simulator, with 30 offices and a move each second, a job of
21 s took 25.8 s with neither, 42.6 s with the start alone, and 24.5 s with both.

The start also made seed 1269 fail, by shifting an older race. An office hung just before it was asked
for its contribution, the commit waited 29 s, and an office in mid-move waited for the commit. An office
that is stalled on an earlier gradient now gets the brief deadline. After that 3,000 seeds passed.

## Numbers

Separate virtual machines, whose speeds vary: 16 servers that compute on one core, three etcd members, and
400 offices with equal data, forked 50 to a machine. Offices' links had 120-180 ms of delay and 0.5% loss.
The built-in model ran with K = 10, a window of 6 and a checkpoint every 10 s. Killed servers restarted
after 2 s. Each cell is **one trial**: seconds from the fault to the first and the last office's update in
a later generation, from the offices' logs.

| tokens in a micro-batch | 512 | 512 | 512 | 128 | 192 |
|---|---|---|---|---|---|
| code | fec9534 | dba9928 | first four cures | all but the brief deadline | all |
| the tier's trips a second | 150 | 150 | 170 | 950 | 750 |
| Follower killed | 2.6, 17.6 | 2.7, 28.5 | 2.8, 7.4 | 3.1, 4.1 | 2.8, 4.0 and 2.7, 5.4 |
| Leader killed | 5.7, 23.3 | 5.5, 16.2 | 5.8, 10.6 | 5.5, 6.4 | 5.3, 8.4 |
| Leader paused before the first checkpoint | 12.9, 31.3 | 13.7, 22.3 | **22.4**, 26.9 | 13.5, 15.3 | 12.4, 13.7 |
| Two followers cut apart | 12.6 (then **20**), 46.7 | 11.0, 22.8 | 10.0, 18.6 | | 12.8, 17.5 |
| From that link's healing to all 16 training | 62.2 | 8.2 | 7.7 | | 10.8 |
| A machine destroyed | | | | 9.1, 13.9 | 9.5, 14.8 (the leader's) |
| Power lost on all servers, with start-up | 14.6, 57.0 | 13.1, 23.4 | 15.7, 21.9 | | 15.6, 20.5 |

dba9928 has the first and fourth cures, the knocks of [tier.md](tier.md), and a backlog limited by time.
Compare only within one size. At 512 tokens one trip for each office is 2.5 s of the tier's work, and a
held-out score comes first, so the last office cannot be much nearer. The healing includes a drain and a commit.

The last two jobs ran their epoch: 209,600 and 229,600 micro-batches, all saved, and `splitlap audit` found no
violation. In the second, a fresh machine with only the lost server's invite fetched the checkpoint
and was a member 10 s after it listened. The power loss took the log's line for one commit, so the
audit could not check that checkpoint's 6,807 entries. A copy of the destroyed machine's log was kept for the audit.

## With over 2,000 trips in flight

The same machines at fb5f7f1, one run each. Both ended complete, with everything saved and a clean audit.

**A kill with 2,000 micro-batches in flight.** A server accepts only a few seconds of work, so with a window
of 6 the kills above caught 530-1,868 once all cures were in. With 128 tokens and a **window of 10**, a follower's
kill caught **2,278**: 2,094 `rolled_back` drops, and 184 open in the killed server's log. The first and last
office were back after 2.6 and 3.4 s. The leader's kill then caught 1,783, and cost 5.3 and 8.3 s.

**4.8 GB offered, with a quarter of that as the budget.** Tensors were 2 MiB, each server had 71.5 MiB, and from
12 s on one ran for 20 ms in every 200. The most held was 70.0 MiB, with 5,035 refusals, no drop and no
rollback. The largest server stayed at 924-984 MiB.

**In that run the tier stood still for about 45 s of 315.** The slow server held 8 accepted trips at 10 s each,
and the first commit came 2 s after the last of them. Presumably an overdue checkpoint had drained the tier, and
waited for them. The larger cause turned out to be the data plan, and both are cured (`backlog.md`). An earlier run, whose slow server kept a third of its speed, had no such stop.

## Retaken at 4b3b054

`python -m benchmarks.apart` with `churn`'s job and links: 400 offices, 16 servers, one etcd member, and about 1,500 trips a second. Cuts and the power loss
were made from outside. Each cell is seconds from the fault to the first and the last office's update. Both audits were clean.

| | one trial at 4b3b054 | three at 4c0289b, which has the same rules for these faults |
|---|---|---|
| Leader killed | 3.2, 5.7 | 3.1-4.1, 6.0-9.0 |
| Leader paused | 7.6, 17.2 | 7.8-7.9, 14.2-14.5 |
| Two followers cut apart | 8.9, 14.2 | |
| The leader's machine cut off from all others | 8.2, 14.8 | |
| Power lost on all servers | 31.8, 36.5 | |

After the power loss the runner started the servers, with its own imports and check of the model, and the last listened after 31 s. So that row does not compare with the earlier one.
A server's return stopped updates for 1.8-2.2 s, and the last office's for 4.5-5.5 s.

`churn` itself made 189,500 tokens/s against a clean 208,000 just before, or 91%, with clean audits. After each of its two kills of a follower, the first office had an update in 1.2 s and the last
in 4.4-4.7 s. The median step took 1.4 s, and the slowest 1% over 15.1 s (clean: 1.3 and 2.1 s).

# Merges by versions

`shared-block-rule.md` has the mathematics. This is the protocol that carries it.

## The problem

The release merged the client block only at checkpoints, by the clock. An update was merged 559 server versions late while its
logged age never passed 5, since an office's counter ignored merges. The rule that learns (summed gradients, stepped at the servers)
needs a merge every few versions, and the release's merge could not be run that often: it asked every office, waited for the
slowest under a deadline, and passed every server's part through the leader.

## What was built

A merge is a flag on a version's close. Each server adds up whatever contributions have reached it, and the shared block is stepped by a
second `Replica` over the same exchange as the server block. A cut is always a merge, and waits for no office: the ledger already
allowed a server half with no client half, so what has not arrived is saved by the next checkpoint, or replayed after a crash.

That removed the cut's deadlines, the barrier checkpoints for K = 1, the retry checkpoints, the wait of a reconnecting office for an open
checkpoint, the merge at the leader, and the office's moments on disk (whose flipped bit had ended an office's part for good).

## Choices

These were weighed on paper or in the simulator, and not against each other in real runs.

| question | chosen | the other, and why not |
|---|---|---|
| Who waits for a contribution? | Nobody. It joins the merge that is open. | Rounds in which all are asked and the merge waits: the slowest link then sets everyone's age. |
| What keeps K? | The merge is put off while it would make a micro-batch too old. Versions go on. | Dropping: an office on a poor link would never get a client half in. Holding the version: all would wait. |
| And checkpoints? | An ordinary merge waits from age K − K/3, and a cut only at K. | One limit for both: a trip of a minute is always at the limit, so either each cut waits for it, or each cut kills it. |
| When is a block sent? | Just before credit: the news that the office lacks, or the whole block if shorter. | At each merge to all: a slow link's queue has no bound. |
| What survives a lost connection? | Nothing that no server has taken. | Keeping it, as the release did: the office then has to be believed about ages and tokens. Now the server knows both, and the cost is a replay of at most one period's trips. |
| Who codes the news? | Every server, with the same signs. | The owner of each tensor: one more hop. Different processors may round a level differently, which is bounded by one merge's rounding, so the audit accepts any server's digest. |

Lockstep pays one more round trip for each merge, since with K = 0 the version must wait for the contributions. The recipe counts
that when it sets `merge_every`.

## What went wrong

- The first draft sent the block of a regrouping's last cut to nobody, since nobody got credit after it. The next generation has no
  news, so every office downloaded the block whole, which was the very stall to be removed. A cut's news now goes at once to each office that the news can reach.
- With the check against the Results that were asked for, `has_server_half` had nothing left to catch, and the mutation test said so. It now is that check.
- A hung office held a K = 1 checkpoint for 26 s, because a contribution was allowed four times its likely upload, and then twice that.
  One turnaround for each gradient's worth of bytes is already an upper bound, and the shell now says when bytes are flowing.
- Lockstep differed from one process by 1.1 to 3.6% at first. The protocol was right: SOAP's first bases let Adam scale up rounding noise.

## What is left

One poor link makes merges rarer for all: seven for each of its trips. With one client layer that costs little. With a deep cut it
has not been measured. A cut no longer waits for long: see [failover.md](failover.md#a-poor-link-again).

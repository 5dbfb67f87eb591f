# The first consent sized the job, and a job that all declined never ended

**Found by** the independent review, and the check of its leads.

**How it showed.** Of four offices with `require_consent`, the smallest accepted first. The job began at once, was sized for that office alone, and could end without the others. A job that every office declined stayed "running".

**Cause.** An office that had yet to consent was taken to have refused. And only a leader ended jobs, but none leads before an office has joined.

**Fix.** An undecided office is awaited like a late one, and counted in the job's size. People consent over days, so the gathering also lasts until as many are ready as undecided, or a grace has passed with no arrival.
A gathering with declines and no office ends the job as incomplete: after `gather_seconds` if all have refused, and otherwise after the grace. `resume` offers it again.

**Not chosen.** Asking an undecided office for its size, which reads its files without consent. Gathering until all have consented, since one of 400 would hold up the rest for a week. At first a tie waited too, and the retest found that one office of two then kept the other from starting.

**Cost.** An office that never consents delays the ending by its grace, unless it is dismissed. If most never do, they delay the start by a grace too. A server's restart renews its own count of the gathering's wait.

**Tests.** `tests/operator/test_declines.py`.

## A late office that is far larger

An office that has not come is taken to be like those that have, so a late one that is far larger left the job sized too small.
To see what sizing it again could gain, an office with 95% of the text came late, on real nodes with pythia-14m. Each row is one run, and each gave all 72 of its answers.

| | rank | batch | rate | gain on prose |
|---|---|---|---|---|
| On time | 64 | 6 | 0.0019 | 0.228 |
| Late | 16 | 1 | 0.0018 | 0.192 |
| Late, with the right batch from the start, and the keys that follow from it | 16 | 6 | 0.003 | 0.208 |

So it wins back under half there. But a pilot that is widened to hundreds of offices would keep a batch of 1 for the whole job.

**Fix.** The registry keeps what a job was sized for. Once its offices have over twice that, the leader derives the batch, rate, lag, merges and window again, and stores them as `resume --set` would. A key that the operator has set at any time stays.

In one run each, a pilot's 110 steps were followed by 964 of prose. The batch went from 1 to 9. The prose's loss was the same, 3.71. The pilot's ended at 0.28 where it had at 0.62, and the model, which had been withheld, gave 35 of its 36 answers.

The independent retest found two mistakes. Lowering a running job's epochs multiplied its batch, since the old generation's steps were divided by the new epochs: sizes now come from the accounts.
And a key that was set to the value in force still counted as derived: `resume` now records what it sets. `tests/operator/test_pinned_pace.py` has both.

**Cost.** A regrouping, and offices load their layers again. An office that overstates its text can now raise the batch after the start too, as it could before it.

**What failed.** Giving a narrow model the rank of a large job from the start, in case one comes. If none does, that ruins a small job: at ranks 16 and 64, 20,000 tokens of prose gained 0.071 and 0.032, and 4,000 gained 0.031 and -0.019. Each is one run on real nodes.
Widening a checkpoint's rank or moving its cut was not tried. A new job with `start_from` does both.

**Left.** The cut, the bits and K stay, and so does the rank, which varies only in models narrower than 512. A job of release 0.3.0, or one whose registry was lost, is not sized again, since nothing shows which of its keys were set.

**Tests.** `tests/test_sizing.py` and `tests/system/test_system_resizing.py`.

## Growing the rank

The rank is now derived again too, and the tier regroups at the larger one. A checkpoint stays as it was saved, and is widened whenever it is loaded, as a starting adapter is: the new rows of A are drawn, and the new columns of B are zero. So the model is the same at that moment.
Sums that wait for a step are padded and kept, since the ledger has counted them. The moments are given up for a new warm-up: SOAP's bases have the old rank's shape.

pythia-14m on real nodes, with 225,000 tokens of court opinions, of which 95% came late. The gain is in held-out loss, from 3.94.

| | rank | seed 1 | seed 2 |
|---|---|---|---|
| On time | 64 | 0.256 | 0.263 |
| Late, with the rank set to 16 | 16 | 0.217 | 0.224 |
| Late | 16, then 64 | 0.249 | 0.262 |

**What it touched.** `fetch` and `compare` may meet a checkpoint of an earlier rank, and take the rank from it. A salvage is sealed with its own generation's layouts. A recovery may put back a job of the earlier rank over a wider checkpoint, so the leader raises it again.
The rank stays if the budget has no room for the wider block, with plain SGD, whose weights the audit sums, and in a job that began before every node could widen.

**Also.** `train.expected_tokens` scales the gathered offices up to that size before anything is derived, which is the only way to get the right cut. Each server keeps the sizing in its copy of the registry, and puts it back if the registry's is lost or older.

**Not tried.** Moving the cut of a running job. It changes which ledger a layer's gradients are in, what an office has downloaded, and what its anchors mean.

It is no longer needed at the defaults. [The rank and the cut are now chosen together](../rank.md), so the cut is 2 at any size, and a wide model's rank grows too.

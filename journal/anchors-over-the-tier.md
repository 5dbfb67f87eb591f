# What a quarter of the offices cost by leaving

**Problem.** On `assistant-paced`, 87% of the pace remained when a quarter of the offices left, and less once their anchors weighed more. The job also kept half of the others' text back for them, for up to a week.

## The passes

| what cost time | now | set aside |
|---|---|---|
| Every server with an idle office ran one to three anchors a version: 16 to 48 for a batch of 128. | The tier has one budget, of one for every six trips that the idle would have sent: 7. The leader deals it by drift, and a third of it by the number of offices. | Lending anchors. At 7 passes for 16 servers, no version waits for them. |
| Targets took every second turn on a lane until all were made. | One is made for each anchor that runs, chats first, and others only on a server with nothing to do. | Making one only when it is drawn. The weights that its office left would have to be kept for ever. |
| Each departure replaced the one teacher, so a slow pace would have taken targets from later weights. | A server keeps two. The older is never replaced, and its targets come first. | One for each office: 200 MB each at rank 64. |

A server with high odds gets heavier passes and not more, since a version without a lag waits for the one with most.

## On the paced tier

16 servers that differ by 2x, 100 offices, a batch of 128 and 1.4 s a trip, so a capacity of 12.7 trips a second. One audited run each, on four busy cores.

| | step | all present | lanes busy | as a quarter leave | the longest with no trip |
|---|---|---|---|---|---|
| Release 0.4.0's defaults | 0.6 s | 8.98 | 76% | 91% | 15.0 s |
| Lockstep, now | 2.4 s | 8.27 | 74% | 88% | 7.1 s |
| A lag of 2, before this change | 0.6 s | 12.88 | 100% | 87% | 0.7 s |
| A lag of 2, now | 2.4 s | 12.69 | 100% | 99% | 0.5 s |
| **That, with a hundredth of the epochs and an eighth of the text** | 2.4 s | **12.96** | 100% | **94%** | 0.6 s |
| Lockstep, on that text | 2.4 s | 7.26 | 64% | 82% | 7.4 s |
| Release 0.4.0's defaults, on that text | 0.6 s | 9.57 | 73% | 36% | 39.2 s |

The two pairs give 1.54x and 1.78x lockstep, against a target of 1.6x. The tier is at its capacity in both, so that figure is lockstep's own, and why it varied was not looked into. 
In the first four rows the absent had taught so little that their anchors hardly weighed: under one pass a version. In the last three they weigh in full, with five or six at a lag of 2, and that is now the scenario.
A slice of `assistant` itself is as early in its job, so it understates what absences cost by about 5%.

## The reserve

It was first deleted for every job with a frozen layer. In the simulator, with anchors that hold nothing, **5 of 12 jobs of two shifts then handed over a model that had forgotten one.**
A shift that finishes in its first turn has no score from its own end, and never teaches again, so nothing can show or mend a loss.

So it stays where half of the text or more is awaited, and where anchors cannot hold an office that is off. For the rest, three things take its place.

- The rate decays by the progress of those at work whenever any text is idle. It had to be a quarter of theirs, so 15% on holiday would have left an undecayed model.
- The model is scored when they can go no further, and the ending waits for them to score again.
- That score clears an office whose anchors were lost later. Before, it had to teach again.

**What is learnt,** in one run each on pythia-14m. `late`'s third, of code, at 6 offices: just under 97.0% of the gain with all present, where the target is 97%. Prose lost 0.018 of 0.251 nats, and code gained 0.012.
With the reserve, earlier runs at 16 offices had 96.2 to 98.6%. `absences.py late` gave both offices 100% with no round, and prose 0.206 against 0.208 before.

**Cost.** If every server restarts between the two groups, and a finished office neither holds text out nor has answers to count, the model is in doubt. The reserve would have let it teach again.
A forgotten group can also end the job as diverged, where it used to end in doubt.

**Rounds in the wait.** An office kept over half of its rounds for the end, so one stood idle with none of its eight answers right, and then left. It now keeps two, or one if most are wrong.

**A slip on the way.** The score at rest first also fired before any training, while one office waited for the rest. The base model was then scored by that one alone.

## A laggard's steps

A crew with little of the text had that share of the batch, and so as many steps as the whole job. That was tuned on jobs of about 130 steps. A night's job has 4,000, and each waits 2.4 s for the exchange.
So an office with a hundredth of the text that came last would have added 2.7 hours at least. It now has no more steps than a job of its own size, by the rule that rounds already had: 400 steps, or 16 minutes of exchanges.
A job of about 128 steps is unchanged. This is arithmetic, and what a long job's laggard then learns was not measured.

## The reserve, tried again

It makes offices wait for up to a week, and one that overstates its text and leaves can cause that. So it was switched off once more in the simulator.

**None of the 12 jobs of two shifts now hands over a model that has forgotten one,** with anchors that hold nothing. The 24 with restarts of servers pass too. So the reserve is no longer needed to *see* a loss.

It stays because it prevents one. An office that finishes before others teach alone keeps 90 to 94% of its gain if their text is like its own, and 67 to 79% if it is not, against 92 to 109% when all are mixed ([the study](lost-anchors.md)).
The job could not end sooner without it, since it awaits the absent anyway. The same figures speak against letting small offices finish early beside one that claims much text: an honest large office looks the same. Neither was run on real nodes.

# A checkpoint steps a thin sum, filled with noise

## The problem

A merge's sum [waits for a cover](merge-cover.md), and a checkpoint held it as it was. That broke two promises. It could be one office's contribution, on three disks and in backups. And whatever still waited at the end was counted as saved, but moved no weight.

## Options

| option | outcome |
|---|---|
| [Encrypt it](locked-sums.md), under a secret that offices bring | Built, never released, and deleted. No invite of 0.4.0 or 0.5.0 has that secret, so a restart of all servers could lose the sum. And the last sum still moved no weight |
| Step it, filled with noise in SOAP's bases and variances | Built. It learns as well, but a lone passage could be read: see below |
| **Step it, filled with white noise** | Chosen |
| Salvage only merges that leave nothing waiting | Written, and not run. Where A learns, a short job has no such merge, so every death would be a rollback. The survivors step the sum instead, before they commit |
| Put a checkpoint off to the next covered merge | Not built, since even the worst case below costs a point |

A sum with the share *s* of its cover keeps √s of its length, and noise makes up the rest, matrix by matrix. The step is then √s as long. A sum from too few offices counts as a quarter at most. A's sum is treated alike, by its own cover.
The noise is seeded by a digest of the sum itself. So there is no secret to keep, a run repeats, and a salvage that is stepped twice gives nothing to average.

## What it costs

`learning_rule.py` with a few lines around it that were not kept: pythia-14m at rank 16, one layer that learns at the offices, 120 versions of 11 trips of 256 tokens, and a cover of 55 trips. One seed each.
**Waiting gains 0.1664 nats, and frozen offices 0.1605.**

| noise | the step | a checkpoint every 12 versions: 10 of 30 steps are thin | every 2: all 60 are |
|---|---|---|---|
| Shaped | whole | 0.1664 | 0.1629 |
| Shaped | by √s | 0.1661 | 0.1649 |
| Half of each | by √s | 0.1662 | 0.1641 |
| **White** | **by √s** | **0.1660** (0.2 points) | **0.1647** (1.0) |

With a cover that never fills, ten whole steps of shaped noise gained 0.1599, a little less than none. That is why the step shrinks.
Deep cuts, where the offices' layers matter more, and A's sum were not measured.

## What it hides

`merge_leak.py --read --filled`: pythia-14m at cut 5 and rank 64, whose cover is 395 passages. Points of next tokens over the control, for a bar of 5.

| | 8 passages | 1 passage |
|---|---|---|
| No noise | 14.4 | 32.6 |
| Shaped, three seeds | 1.1, 1.0, 2.3 | **6.1, 2.6, 6.2** |
| **White,** three seeds | 1.9, 0.9, 1.0 | 0.6, 4.1, 2.3 |
| White, in a job's first merge | 0.4 | -0.4 |

We had expected shaped noise to hide best, since it looks like text. Our guess is that it is as faint as past text in the faint directions, where one passage's own words lie.

## What else changes

- A checkpoint's place now changes the weights a little, so two runs in lockstep agree only if they save at the same versions. With `checkpoint.every_versions`, a merge whose barrier a slow commit puts off still steps all, so a run that saves at every version repeats bit for bit. The test of a killed and resumed run showed the need.
- After a salvage whose sum was waiting, offices fetch the shared block whole.
- Plain SGD at first got no noise, which [showed its sums to every office](bugs/sgd-sent-thin-sums.md), and then left them to wait in its checkpoints. [Now it gets the same noise](bugs/sgd-and-upgrades-saved-thin-sums.md), and keeps its whole step.
- Each pass over the same text has noise of its own, so many passes can be averaged. The same was true of covers of other text. It was not measured.
- While a server of an earlier release is a member, sums are saved as before. The next checkpoint after that steps them.

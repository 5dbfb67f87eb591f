# A short job of specialists now and then exported a wrong model

**Found by** the independent check of replaced tests. The packed case of `test_system_specialists.py` gave 25 to 100%, against a bar of 80.

**Cause.** The derived window was 6, and each office had 36 micro-batches. When the server is quicker than the offices, a window arrives in one piece,
and three versions in a row then hold one answer. The model chases each answer in turn, with only six turns in which to learn the question.
A loaded core hides it, since gradients then queue and mix.

The same steps in one process show it, with no codec and fresh gradients at the server:

| micro-batches of one office in a row | right, %, by seed |
|---|---|
| 1, 2, 3 or 4 | 100 at each of four or five |
| 6 | 27, 100, 75, 100, 95 |
| A failed run's own order | 100, 100, 83, 75, 75 |

**Fix.** With several offices, the derived window is at most a sixteenth of the largest office's micro-batches, or one batch if that is more, and at least 2.

**What failed.** We first blamed [the offices' own steps](offices-specialise.md), and made them three times as long. In one process, runs of six gave the same scores at 0.005, 0.015 and 0.05 of the rate,
and the longer steps ruined the harder case. A lower rate, more or less momentum or damping, and no clipping each left some seed under 80%.

**Test.** `test_in_a_short_job_no_offices_window_fills_versions_in_a_row`, and the packed case, which is unchanged.

**Afterwards.** The packed case gave 100% in ten runs of ten on one core, four of them beside a busy loop. Before, it failed one of about 15 such runs here, and three of five in the check.

**Cost.** A short job on a long link takes up to 16 round trips of its largest office. A window that the job sets, or that an automatic deep cut chooses, is not shortened.

# Each office's share under deep cuts

## The problem

An epoch ends with its last office. With deep cuts at [the real size](real-size.md#the-whole-job-with-deep-cuts), a slice gave 1.7 days by the tier and 4.1 by the last office.

**Most of that gap was the slice.** It held a regrouping, after which every office gets one trip first, and the figure rested on 22 trips. From the whole tier's first step, the same logs give 1.56 and 2.2 days.

**The rest was real.** In `plan`'s model of that run, the last office was at 71 to 77% of the tier's pace in each long stretch over two hours. Once the lag stayed on, real machines gave 0.85 and 1.16 days. There were three causes.

1. A trip waited 13 s for its forward pass. A middle office's memory holds a window of 3 to 6, which cannot cover that. Servers gave credit for 1.5 times the offices' whole computing time, though half of that comes after a trip's end.
   An office that is downloading the block also counts as stalled, so its credit did not count at all.
2. A loan went to the lender that would finish it first, and lenders run loans before their own passes. So the quickest server took 64 of 285, and in the model its offices made four fifths of their share.
3. Servers' speeds drift within minutes, and moves follow [a mean over two](needless-moves.md). Over two minutes, each real server's offices made from 0.86 to 1.59 of their share.

## What each change gained

All figures below are from the model, in trips a second. Slices of four or five minutes differ by about 2 in the last office's pace from one seed to the next.

| one seed, two slices | tier | last office |
|---|---|---|
| Before | 26.4, 26.1 | 20.7, 19.2 |
| Loans go to the lenders in turn, and credit follows the measured time from a credit to its Activation | 25.6, 25.7 | 20.2, 21.6 |
| **The same, counted only until an office stalls, and with no headroom but two trips a lane** | 25.3, 25.4 | 24.2, 20.9 |

The tier's figure falls because small offices' cheap trips no longer run ahead. Loans in turn were measured alone only in `test_shares.py`, where the lenders' loads had been 74 times apart.

The next rows choose the cuts from the second real run's logged timings, and let each server's speed drift by 18%.

| the last office, by seed | 1 | 2 | 3 | the tier's mean |
|---|---|---|---|---|
| The above | 24.6 | 22.8 | 22.1 | 27.2 |
| **Any server with over 1.05 times its share borrows,** from those with less | 24.7 | 24.6 | 23.1 | 27.2 |
| With the cut rule's merges at every second version, which moves a few cuts | 21.2 | 20.2 | 24.5 | 27.2 |
| And **a trip's claim on a lane divided by its office's window** | 23.3 | 23.7 | 23.1 | 27.4 |
| And **offices counted on for 60% of their time,** not 65% | 26.0 | 23.8 | 23.4 | 26.6 |
| As released, without the third row | 25.7 | 23.8 | 22.7 | 26.2 |

A fourth seed gave 20.6, and a day needs 22.6. The third row showed a middle office being passed over by a large one with three times its window. It was dropped since a job may merge at every version, which its servers' links must then carry.
Only jobs with own cuts and a lag even their loads by loans. With one layer every office has a wide window, and the last was within 6% of the tier.

**The data plan let a small office lead by one trip,** though its own window might be three. That binds in short jobs, near any job's end, and in `plan`'s miniature. Allowing that window took an epoch of 15,000 trips from 26.0 to 28.1.

## What lost

- **Deeper cuts, since queues were now short.** With narrower windows an epoch went from 26.2 to 28.1, and from 22.7 to 24.1 with offices 30% slower than timed, so we committed it.
  But the real timings make the rule expect a tier a fifth slower than it is. With those the last office fell from 24.7 to 20.3, and the next commit took it back.
- **Serving the office furthest behind first.** It moved an epoch by -3 to +2%, and the last office by less than its scatter.
- **Letting large offices pass others over for 60 s, not 10.** The last office fell to 11.8, since a middle one then waits behind a large one on the same server.
- **Yet wider windows.** The tier lost 5 to 10%, and the last office gained nothing.

## Is a slice's last office to be believed?

Slices of 420 s beside whole epochs in miniature, from the same seeds:

| | the slice's tier | its last office | a whole epoch |
|---|---|---|---|
| Seed 1 | 26.6 | 24.4 | 26.3 |
| Seed 3 | 25.9 | 21.9 | 24.9 |
| Seed 4 | 25.7 | 21.8 | 25.4 |
| Offices take half as long again | 26.7 | 18.2 | 20.9 |

So the last office's figure was 7 to 14% too low in each case. It is the worst of some twenty noisy paces. An office that does trail is also helped once the data plan holds the others back, which empties the queues.
The tier's figure is close while offices have room, and 28% too high when they have none. A slice cannot tell those cases apart, so we kept both figures, as bounds, and fitted no third.

**Still open.** Cuts are fixed before the first step. Over 40 minutes of seed 3, one office whose box was slower than timed stayed at 0.81 of its share, on the slowest server. Nothing moves an office for being behind, or takes layers from it.

# The window: fixed, or adapted to the link

## The problem

Six trips in flight is more than a slow link needs. The surplus waits in the upload queue, which adds
age on both sides and gains nothing. The design asked for a window that follows the round trip.

## Both designs

- **Fixed:** `train.window`, at most K + 1. The server keeps ages down by itself: it forwards no more
  than K versions' worth of seats, and a version waits briefly for a trip about to expire.
- **Adaptive** (commit c33a588): one more than the trip's time over its slowest stage, from the office's
  own measurements, and at most `train.window`.

The `wire` links with the built-in model, 16 offices, 2 servers of 2 cores, 45 s, packet shaper, both
designs at once on a busy machine:

| seed | fixed, tokens/s | adaptive | fixed, updates older than 5 | adaptive |
|---|---|---|---|---|
| 1 | 5,929 | 5,892 | 4.1% | 1.7% |
| 2 | 5,694 | 5,561 | 5.9% | 2.3% |
| 3 | 5,539 | 5,492 | 4.3% | 2.1% |

Neither dropped anything. The adaptive window was 1 to 2% slower in all three, and its lower ages are
worth nothing while refresh makes a gradient of any age exact. It also trusts numbers that an office
reports. The fixed window stays.

Who gets scarce credit is in `backlog.md`.

## What the same runs showed

With four bits on every tensor the download is as large as the upload, and the whole shared block
(64 KB at every checkpoint, against 17 KB a trip) was a seventh of it. Offices now get the block's change
in four bits, with the rounding carried into the next change. Seed 1 went from 5,929 to 6,436 tokens/s
(one run each).

At first the checkpoint kept the unrounded block. The independent check then saw offices get two different blocks under
one checkpoint number, before and after a rollback. The checkpoint now holds what they were sent.

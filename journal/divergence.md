# When a job counts as ruined

## The problem

A job ended as diverged once the median office's held-out loss was 0.5 nats above its best. That suited Adam at a constant rate, which never recovers.
SOAP with a falling rate does, in part. The system test gives a trained model a rate of 5, and it failed in 7 of 16 runs: those ended 0.35 to 0.48 nats
above their best, and were called complete. A real job gains about 0.3 nats, so such a model is worse than its base.

We had seen that test pass a few times and took it for settled. Its result hung on which side of 0.5 a noisy number fell.

## Options

| option | verdict |
|---|---|
| A wilder rate in the test | No. The test was right, and the product called a ruined model complete. |
| A lower threshold throughout | No. Scores on the way come at a rate that has yet to fall. A false alarm there throws away days. |
| **0.15 nats for the last score** | Chosen. All offices score, and no later step can mend it. |

A job that is only stopped keeps the 0.5, since it will go on. The 0.15 is a judgement: under half of the smallest rise in those runs, and several times
what one small office's score moves between neighbouring checkpoints. A job that overfits by that much over many epochs now also goes back to its best.

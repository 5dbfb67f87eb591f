# With own cuts, the shared layers depended on which trips shared a pass

**Fixed.** 0.2.0 has the fault.

**The case.** Three offices with one, two and three layers, in lockstep, with the exact codec. In 4 of 12 runs on busy cores, the shared layers' change was 2.2 to 2.5% from unsplit training's. In the others it was within 0.0001%.

**Wrong guesses.** The newly derived window, the folding by whole layers, and an office that a merge had given up for a delay: this test, unlike its neighbours, keeps the deadlines.
The logs ruled out the last: no drop or replay, and every merge had exactly its version's micro-batches. A good run and a bad one even had the same 45 versions.
The error by tensor then showed where to look: 0.005 to 0.04% in layer 0, which only offices run, and 1 to 6% in the two that servers also run.

**Cause.** An office [evens](../shared-block-rule.md#the-leak) each micro-batch's gradient, and then sums. A server evened the sum of a whole pass. Evening is not linear, so the result changed whenever two such trips
came back within one pass, which busy cores and a wider window make likelier. Overlapped jobs ran the same code, with fuller passes. On a processor, passes have several trips only up to 131,072 tokens times width, so wide models were spared.
A rare token's rows also had the length of the whole pass's usual row, and not of one micro-batch's, so they were hidden less than designed. How much that leaked was not measured.

**Fix.** A trip that runs shared layers on a server goes backward alone, and the lane evens its gradient before anything is added to it. Chats already went alone. Forward passes are batched as before.

**Tests.** `test_served_layers.py` puts seven trips of three cuts in one pass, and compares with stock peft. Evening each cut's sum gives errors of 15 to 50%.
A real job with one server and a window of 4 was 19% off before the fix.

**Cost.** A server's processor time for such a trip in full passes, on one core of a busy machine, with a cut of 1 where the deepest is 3. Each cell has two runs, in ms:

| | pythia-14m, 128 tokens | pythia-14m, 512 | pythia-70m, 128 | pythia-160m, 128 |
|---|---|---|---|---|
| Trips in a pass | 8 | 4 | 4 | 2 |
| Before | 22, 24 | 103, 101 | 217, 169 | 691, 632 |
| After | 30, 34 | 99, 108 | 183, 191 | 671, 630 |

Only the smallest case shows above the noise. Running just the shared layers singly would win some of that back. It was not built, since own cuts are off by default and are meant for wide models. A GPU's loss was not measured.

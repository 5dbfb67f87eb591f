# One faulty office erased the others' gain

**Found by** a test of whole jobs, in which one office of sixteen sent a fixed direction as its gradient. Up to 94% of the gain was lost, and nobody was named.

**Cause.** Servers checked only a gradient's length, and shrank a long one in silence.

**Fix.** 0.2.0 checks that tensor 3 is the gradient of the loss for some label, declines a trip that fails, and pauses and names the office. [faulty-offices.md](../faulty-offices.md) has the design.
It was kept, with the changes that [rare answers](rare-answers.md) needed.

**Tests.** `test_each_kind_of_nonsense_is_refused_and_no_honest_trip`, and on real nodes `test_overflows_are_retired_and_faulty_offices_are_named_and_told`.

**Afterwards.** That job kept 99% of the clean gain, and `status` named the office.

**Cost.** 3 to 5% of a server's time on pythia-14m, and under 1% on larger models.

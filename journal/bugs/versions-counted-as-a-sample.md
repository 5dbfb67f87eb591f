# `evaluate` took the versions of one file for a sample

**Problem.** An office had 24 court opinions in eight versions each, and held out one opinion's versions. `evaluate` said "on 8 documents. On new documents like these, expect 0.040 to 0.367, with 95% confidence". One case cannot show how cases differ.

**Cause.** Text is held out by family, but the jackknife left out one document at a time.

**Fix.** It leaves out one family at a time, and needs five. That folder now gets no interval. The families come from the reading that `evaluate` makes anyway, so nothing new is stored.

**Cost.** A folder that is nearly all one form letter gets no interval either.

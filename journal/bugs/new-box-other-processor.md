# A new box with another processor was refused, though it had the same files

**Found by** the second independent test of the offices. An office began with AVX-512, lost its disk, and came back limited to AVX2. It was told that it had other data, and `--reread` withdrew 2,432 of its 2,456 steps.

**Cause.** The detector's products of integers are exact, but its other sums differ between processors in the last bit. Rounding to eight bits magnified that, until other words were taken for names.

**Fix.** Those other steps run in double precision, and are rounded to single before each product. Of 244 windows of court opinions, 213 had other tags under AVX2 than under AVX-512, and now none has. The first case now holds. The other processor was imitated with the variables in `benchmarks/pseudonyms/speed.py`. Arm has other integer kernels, and was not tried.

**Test.** `test_the_detector_gives_the_same_without_vector_instructions`.

**Cost.** Finding names takes 41% more processor time: those windows took 23.3 s against 16.5, and 40.9 against 29.0 under AVX2, in one run each. The new rounding hides one name fewer of 532 in the invented notes, and as many in TAB and WNUT. The probe was not fitted again, and the figures of what a model learns were not measured again.

# `--cores 1` used 1.6 while parts were prepared

**Found** by the independent test of the office's client.

**Cause.** The search for names and the training each had all the cores.

**Fix.** Both rest for as long as the process has computed beyond its cores. Pinning it to cores was rejected, since it could then not leave alone those that other programs use. The cost is the time that the extra cores had saved.

**Test.** `tests/client/test_own_options.py`.

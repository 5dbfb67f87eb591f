# A rest for an early round called nobody, for ever

**Found by** the simulator, once it drew rounds, faults and a lag together.

**Cause.** Progress passed a mark by steps whose contribution was then rejected. The tier came to rest for that mark's round, but progress had fallen back, so nobody was called and the mark was not passed. The next generation did the same.

**Fix.** A mark stays reached for its generation, and a rest passes it even if it calls nobody.

**Test.** `test_a_mark_is_passed_though_progress_falls_back_before_its_round`.

**Cost.** None.

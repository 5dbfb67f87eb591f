# A stop that came as the job ended had no deadline

**Found by** the independent test of the core, and by the simulator's mixed seed 176.

**How it showed.** If the text or the limit ran out first, `stop` waited for all scores. And about one mixed seed in 200 seemed to pass a drain's deadline.

**Causes.** Only the ending "stopped" could halt, and the job's own ending came first. The seed was the simulator's mistake. Its drain took 11 s, and the stop then waited 15 s for two scorers that had dropped out, well within its 45 s. The simulator counted both against the drain, and had no check of a stop.

**Fix.** Any stop halts at its deadline, once all is saved. When the scores are in, a job that was over ends as it would have. The simulator counts that wait against the stop, whose deadline it now checks in every seed.

Of 2,000 mixed seeds, four then failed. Seed 510 was a finished job's wait for its offices after a resume, which the simulator also took for a drain. Seed 1782 was a round that rightly lagged after its settings had turned the refresh off. With those checks mended, all 2,000 passed at 6c031b75. The other two, with a drain's message, were not traced by themselves.

**Tests.** `test_a_stop_keeps_its_deadline_if_it_comes_as_the_text_runs_out`, and `test_the_simulator_sees_a_stop_that_passes_its_deadline`.

**Cost.** Such a job shows as stopped until its verdict.

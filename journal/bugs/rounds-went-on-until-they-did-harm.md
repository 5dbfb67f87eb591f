# Rounds went on until they did harm

**Found by** the independent test of the model that is handed over. Eight offices had 89% or more of their taught answers after one round, and rounds went on for 3.5 times the main pass. In new wordings they then got 67 to 75%, where one plain epoch gives the worst 83%. Of two offices that contradict each other, the loser was "learnt".

**Cause.** Letters that counted as fixed answers kept asking for rounds. And each office was compared only with itself, by five rules of gain and slipping, so a round that won one office's answers at another's cost was a gain. The last checkpoint was handed over, whatever its rounds had done.

**Fix.** Only vouched answers ask for a round. [One comparison](../when-rounds-stop.md) over all offices decides whether rounds go on, and which of them is handed over.

**Tests.** `tests/protocol/test_round_gains.py`, and `test_a_job_whose_last_round_undid_answers_ends_with_the_lowest_and_its_scores`.

**Cost.** In that entry.

# Offices that were moved off a slow server began their score again there

**Found by** tracing the expected failure of a short last scoring, whose stated cause was that held-out passes are not lent.

**How it showed.** In the simulator a scoring of 5.3 s took 17.7 if one server of four slowed threefold, though all six of its offices were told to move.

**Cause.** A server hangs up on a moved office at its next sweep, but said at once that its round was over. The first office to arrive elsewhere then began a new round, in which the slow server asked the other five again.

**Fix.** In the last scoring, a server's round lasts until the offices that it moves have gone. That scoring now takes 7.6 s.

**Test.** `test_the_others_help_a_server_that_slows_down_during_a_stops_scoring`.

**Cost.** None known. No real servers were timed.

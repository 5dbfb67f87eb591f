# Offices whose hours never overlap can end a healthy job as diverged

**Found by** the second independent test of the offices. One office worked by day and three by night, each with its own answers. Two runs of five ended as diverged when the three came back. Two of four longer ones completed with some answers never right, which chats that copied each other may also have caused.

**Cause.** Groups that never meet are never mixed, so each turn makes the model worse for the others. Their first score after it looks like a ruin.

**Still open,** and untried for lack of time. `test_offices_that_come_back_after_anothers_turn_do_not_end_the_job` is expected to fail. Left to try: let an office's rise count only once it has trained since it came back, and cap the work of one turn.

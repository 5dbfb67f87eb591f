# A latecomer wiped out an office that had finished

Found by the independent test of absences, in four ways. A pilot kept 0 to 9 of its 36 answers, in a complete job with no doubt.

**Causes.** A majority took no turn, so it neither anchored a small finished office nor waited for lost anchors. An office with no room for anchors counted as held. The wait went by the crew's text, and the doubt by the job's.

**Fix.** For an office that had finished before it came, any crew takes a turn. Only an office with anchors is held. A turn that goes on without finished offices' anchors puts the model in doubt, by the measure of the wait.

The small pilot now keeps 36. Lost anchors and a lack of room needed [another fix](finished-offices-anchors-were-lost.md).

**Tests.** In `tests/protocol/test_crew.py`, the four from `test_a_small_pilot_is_held_while_a_larger_office_trains` on.

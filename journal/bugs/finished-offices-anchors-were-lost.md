# A finished office whose anchors were lost, or had no room, was forgotten

**Found by** the independent test of absences. A pilot kept 0 to 9 of its 36 answers. [The first fix](finished-office-wiped-out.md) only withheld the model, and not for a small office.

| cause | fix |
|---|---|
| A server's anchors ended with its process, so a rolling restart lost all. | A server that is told to stop, or is about to be revoked, hands them to the others' memory, with their targets. |
| A server that sat out kept its anchors from the others, and heard of no withdrawal. | It hands them to the members, and drops them. It keeps the first few of an office, which stand for nobody. |
| A turn waited only for anchors that stood for a sixteenth of its text. | It also waits for any office that finished early: one that would have over two steps to come, had it been mixed in. |
| After `resume`, it waited a minute for offices that had exited, and then trained a model that could only be withheld. | It waits half a grace, and `status` says what those offices must do. |
| Anchors had a sixteenth of the budget, however many offices there were. | The room grows until each has 8, up to a quarter. |

On real nodes with pythia-14m, one run each, both offices give 36 of 36 answers and the model is handed over in each of these cases:

- The pilot has exited, and both servers are restarted in turn. Nothing is recalled.
- The pilot has 6% of the text and has exited, the only server restarts, and the pilot's client is run again.
- The server has 3 MiB, in which the pilot gets two anchors.

**What failed.** With half of the budget, anchors starved the scoring of a server with room for four trips.

**Cost.** Once its anchors are lost, everyone can wait for one small office that finished early and is switched off. A stop takes up to 8 s longer. 25 offices of a model of width 2,048 need 304 MiB, where a sixteenth of the default is 256.

**Left.** If all servers stop together, and the office never returns, nothing holds it and the model is withheld. Servers may not write anchors, so no cure is possible. A budget whose quarter is less than one anchor for each office still leaves some out.

**Tests.** `tests/system/test_system_bequests.py`, the room and the inheritance in `tests/server/test_anchors.py`, and the three from `test_so_it_is_however_small_the_pilot` on in `tests/protocol/test_crew.py`.

## A death, or the loss of the registry

**Found by** the independent retest. A server that died handed nothing on, nor did one that had lacked the registry for 12 s, since its heir might have been revoked. The others then waited half a grace for the office, and the model was withheld.

**Fix.** The copy is made beforehand. Every 5 s a server offers its idle offices' anchors to the next, which asks for those that it lacks, and drops those that are no longer offered.
A spare stands in only if it is of all that the office had taught when the generation began, and no server has the original.

In one run on real nodes, a pilot exited, its server was killed, and a larger office then trained. Both gave 36 of 36 answers, and nothing was recalled.

**Not chosen.** Keeping spares like inherited anchors. They would have taken room from the originals.

**Cost.** Up to twice the memory for anchors, within the same quarter. A second server sees each idle office's. A spare is not copied again until it is used.

**Tests.** `tests/protocol/test_spare_anchors.py`, `tests/operator/test_death_after_a_pilot.py` and `tests/server/test_bequests_in_an_outage.py`.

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

**Cost.** After a server's death, everyone can wait for one small office that finished early and is switched off. A stop takes up to 8 s longer. 25 offices of a model of width 2,048 need 304 MiB, where a sixteenth of the default is 256.

**Left.** If a server dies or all stop together, and the office never returns, nothing holds it and the model is withheld. Servers may not write anchors, so no cure is possible for a stop of all.
A second copy in memory would cover one death, and was not built. A budget whose quarter is less than one anchor for each office still leaves some out.

**Tests.** `tests/system/test_system_bequests.py`, the room and the inheritance in `tests/server/test_anchors.py`, and the three from `test_so_it_is_however_small_the_pilot` on in `tests/protocol/test_crew.py`.

**Still open,** by the independent retest: a server that has lacked the registry for 12 s hands nothing on, since its heir may have been revoked. A second server's word might do, and was not tried. See `tests/server/test_bequests_in_an_outage.py`.

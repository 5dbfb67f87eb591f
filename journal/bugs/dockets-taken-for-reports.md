# A docket number kept both parties' names

**Found by** the independent test of an office's files. So did a hearing's time, a numbered street, and a cited case with a client's surname. A name that was spelt out stayed too.

**Cause.** Any capitals between two numbers passed for a reporter, and a cited party's name was shielded in the whole document.

**Fix.** Bare capitals, or a reporter that eyecite does not know, need a year of decision, except in a neutral or short citation. Nothing after "No." or in an address is a report. Elsewhere a party is shielded only where the words around it make it a case. A spelt name spells its surrogate.

**Tests.** The last three in `tests/records/pseudonyms/test_lookalikes.py`.

**Cost.** A case that is cited with neither stops nor a year loses its parties, and a short name in an unusual phrase can be replaced. No count of the detection benchmark changed.

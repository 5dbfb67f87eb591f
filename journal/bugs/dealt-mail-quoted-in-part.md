# A run lost what kept mail quoted in part

**Found by** the independent retest of dealt text. An excluded message took with it a sentence that a kept reply had cut from a paragraph, and a list that a reply had wrapped anew.

**Cause.** A run could only keep or drop whole lines, and its clients added none.

**Fix.** The deal stores the quotations, and drops each with the last file that has it. What they say of the withdrawn lines becomes a new row in the same client's share. A mark in that client's folder makes it prepare what its new share adds.

**What failed.** An earlier attempt only wrote the sentences into the share. A client that had prepared its text never read them.

**Measured.** In a `run` with two clients, 40 messages were excluded during training. The clients kept 20 of the 40 quoted sentences before, and keep all now. Neither kept an unquoted one.

**Tests.** `test_dealt_mail.py` checks the clients' snapshots over random exclusions. It passed 80 seeds, and CI runs four.

**Cost.** `dealt/` holds one copy of each quotation, and each withdrawal searches them. Once a client has been dealt such a row, it reads its share again after each withdrawal. Not timed.

**Open,** from the retest. A birth that is quoted without its question stays real in that row, as at any office that has only the reply. The question is excluded text, and must go. It is an expected failure.

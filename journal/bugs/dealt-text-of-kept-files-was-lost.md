# A run withdrew the text of kept files for good

**Found by** the independent retest of dealt text. An excluded message took with it what kept replies quoted. An excluded copy took the text of a kept file whose share was down.

**Cause.** An office withdraws doubtful text and prepares it again. The run did only the first.

**Fix.** The run decides at once. The deal records a digest of each sentence that a mail file quotes (`records/quotations.py`), and a paragraph stays while kept mail quotes all of it. A file on a share that is down holds what it last held.

**What failed.** The first fix read the kept mail at each withdrawal. It missed mail whose share was down, and quotations that were wrapped anew.

**Tests.** The three on quotations in `test_dealt_withdrawals.py`, and `test_a_kept_file_on_a_share_that_is_down_keeps_its_text`.

**Cost.** 14 bytes for each digest of what a file quotes.

**Open.** If kept mail quotes only part of a paragraph, that part goes with the rest: `test_a_sentence_stays_that_kept_mail_has_cut_from_a_paragraph`. So can a list without full stops that is quoted from HTML as wrapped text: 4 of the retest's 54 sentences.

**An attempt at that** wrote the quoted sentences into the new share, as a line of their own. On that test's mail, the share had the quoted sentence and not the other. So had the snapshot of a client that read its share only afterwards.
But a client that had already prepared its text lost both: it erases whole lines, and adds none unasked. The attempt was dropped, since it would pass the test, which reads only the share, and still lose the text. A fix must also make a running client add the line. That was not tried, nor was the list.

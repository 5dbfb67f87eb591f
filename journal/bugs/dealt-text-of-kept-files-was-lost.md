# A run withdrew the text of kept files for good

**Found by** the independent retest of dealt text. An excluded message took with it what kept replies quoted. An excluded copy took the text of a kept file whose share was down.

**Cause.** An office withdraws doubtful text and prepares it again. The run did only the first.

**Fix.** The run decides at once. The deal records a digest of each sentence that a mail file quotes (`records/quotations.py`), and a paragraph stays while kept mail quotes all of it. A file on a share that is down holds what it last held.

**What failed.** The first fix read the kept mail at each withdrawal. It missed mail whose share was down, and quotations that were wrapped anew.

**Tests.** The three on quotations in `test_dealt_withdrawals.py`, and `test_a_kept_file_on_a_share_that_is_down_keeps_its_text`.

**Cost.** 14 bytes for each digest of what a file quotes.

[A later fix](dealt-mail-quoted-in-part.md) keeps what is quoted only in part.

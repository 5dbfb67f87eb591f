# Answers typed into a quotation were lost

**Found by** the independent test of an office's files. So were a forwarded writer's own lines "From:", "To:" and "Date:".

**Cause.** "Yes." counted as said once any mail had it. In a quotation, any three such fields passed for headers.

**Fix.** A short sentence, or one after a question, is known together with the sentence before it, and is learnt with it. Headers need a banner above them, a sender's address, or a subject with an address or a time of sending.

**Tests.** The last two in `tests/records/test_mail.py`.

**Cost.** A question that is answered in place is learnt twice.

# A quoted message lost words that an unrelated mail also had

**Found by** the independent test of the offices. "Can you sell the house now? No." lost its answer, and "We cannot accept the offer from Mr. Shah" its first half.

**Cause.** A quotation dropped every sentence that any message had, however short, and a sentence ended at "Mr.".

**Fix.** A sentence of under six words stays if it stands beside one that is new. Titles, initials and "v." end no sentence.

**Test.** `test_a_quotation_keeps_what_an_unrelated_mail_has_by_chance`.

**Cost.** A short sentence beside a new one can be learnt twice. A longer sentence that two threads share is still learnt only once, as the manual says.

# What kept mail quoted lost its later epochs

**Found by** the retest of the fixes to quotations. 0.3.0 had it too. Eight messages were excluded in the second of 12 epochs, and none of the 24 paragraphs that kept replies quoted was taught again.

**Cause.** A withdrawn message was erased whole, and only what had never been learnt was prepared again.

**Fix.** The office first reads its kept mail. A line or paragraph that this quotes stays in its place, and belongs to the quoting files from then on.
A run's deal records those lines too, since a banner or a list can move a quotation's sentence bounds.

**Test.** `test_a_quoted_paragraph_keeps_its_place_until_no_kept_mail_has_it`.

**Cost.** Each withdrawal of mail reads all the kept mail on one core, and the office does not train meanwhile. Not timed.

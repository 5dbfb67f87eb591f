# A skipped document took another's text with it

**Found by** the independent test of the offices. Of 12 English letters that were each also saved with a translation, 3 were lost unnamed.

**Cause.** Repeats were dropped first. The letter's paragraphs went as repeats of the bilingual copy, which was then skipped as foreign. A control token did the same.

**Fix.** A document is judged whole, and only those that stay are searched for repeats.

**Test.** `test_a_document_that_is_skipped_takes_no_others_text`. **Cost.** The language of repeats is checked too.

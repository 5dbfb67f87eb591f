# A transcript's "Q." and "A." were replaced as initials

**Found by** the independent test of the offices. "A. John Brennan." was learnt as "G. Kara.".

**Cause.** Any capital with a full stop before a name was its initial.

**Fix.** In a text with a "Q" that opens a line or follows a question, each "Q" or "A" in such a place stays.

**Test.** `test_a_transcripts_speakers_are_no_initials`.

**Cost.** In such a text, a real initial A or Q at the start of a line stays too.

# A writer's own paragraphs were dropped as an attribution

**Found by** the independent test of an office's files. A paragraph that began "On 3 May" and the next, which ended "the judge wrote:", were both lost with no report.

**Cause.** The pattern for "On DATE, NAME wrote:" had no bound, and what it matched was discarded.

**Fix.** An attribution is short, ends no sentence, and has a time, an address or a marked quotation right after it. Anything else stays as text.

**Test.** `test_a_writers_own_words_are_not_taken_for_an_attribution`. The first case holds.

**Cost.** A bare attribution above an unmarked quotation is learnt, with that quotation as the writer's own.

# A writer's own paragraphs were dropped as an attribution

**Found by** the independent test of an office's files. A paragraph that began "On 3 May" and the next, which ended "the judge wrote:", were both lost with no report.

**Cause.** The pattern for "On DATE, NAME wrote:" had no bound, and what it matched was discarded.

**Fix.** An attribution is short, ends no sentence, and has a time, an address or a marked quotation right after it. Anything else stays as text.

**Test.** `test_a_writers_own_words_are_not_taken_for_an_attribution`. The first case holds.

**Cost.** A bare attribution above an unmarked quotation is learnt, with that quotation as the writer's own.

**Retest.** A time or a quotation was enough, whatever the line said, so "On 3 May 2021 the judge refused our application for costs and wrote:" was still lost. Now the line may hold only a date, a name and the verb, and needs an address or a marked quotation. A name in lower case passes only with a time and an address. A banner must name a message, since "-- Original lease is lost --" went too. A writer's own "On 3 May, Judge Venn wrote:" above `>` marks is letter for letter a program's, and is dropped like a header. Tests: `test_only_a_date_and_a_name_make_an_attribution`, and more cases of the one above. The retest's case holds.

# A vouched fact got no round, if a log's chat had taught it first

**Found by** the independent test of [vouching](../vouching.md), before its release. Twelve fees that a reread added in a vouched file all stayed wrong, since a log's conversations opened with them.

**Cause.** A reread drops an answer that the job has had. Its only teacher was then the log's chat, which no round may repeat.

**Fix.** An answer that the office insists on is new until a vouched chat teaches it.

**Test.** `test_a_fact_is_repeated_by_itself_though_a_logs_chat_has_taught_it`.

**Cost.** The main pass teaches it twice, as it would if both files had been there from the start.

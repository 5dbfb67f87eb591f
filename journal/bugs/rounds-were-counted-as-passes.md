# A chat was taught more often than its office had agreed

**Found by** the independent test of the office's programs. Above "I agree", the page asked for 8 passes, and a chat was taught 161 times. Under `max_epochs = 17`, a `resume` with more rounds had a chat taught 20 times.

**Cause.** One field held rounds in a consent, and passes in the record of what was taught. The page printed the first as passes. Each round got an equal share of all the spare passes, by the job's present `train.rounds`, whatever earlier rounds had spent.

**Fix.** Terms have one unit: passes over one chat.

- `describe_passes` words them for `accept`, the page and a refusal, and a consent stores that number.
- The office records what each lesson costs before it sends any (`client/passes.py`), and the next gets a part of what is left. A round that the servers' ledger has, and the office's record lacks, costs the most that it could have. So a lost disk or an old backup hides none.
- Those passes also count when a lost snapshot's text would be taught again, and lowering `train.epochs` frees none that were made.
- An office's offer is cut only by its own terms, and it sends no number beyond that offer.

| a lesson's part of what is left | |
|---|---|
| An equal share for each round that the job allows | 16 passes give 2 a round, too few to show any gain. It also ties the office's terms to a setting that the operator may change. |
| All of it | Nothing is left if another office's round undoes the answers. |
| **Half, and all in the job's last round** | 16 passes give 8, 4, 2, 1 and 1. The office can tell beforehand for how many rounds it has a pass. |

These were reasoned, and not compared in training.

**An old consent** has only its rounds. `accept` had worded each as 32 passes, and the page as one, and the record does not say which of them wrote it. So each counts as one.

**Tests.** `test_no_resume_or_restart_has_a_chat_taught_beyond_the_terms`, `test_the_terms_are_worded_in_passes_over_one_chat`, `test_what_release_0_5_0_recorded_allows_no_more_than_it_worded` and `test_rounds_count_against_the_text_of_a_lost_snapshot_too`.

**Cost.** A new file, `passes.json`, and a field in `consent.json`. An office that consented under 0.5.0 teaches a chat at most 7 more times in that job, unless it runs `accept` again. An office that loses its record in the middle of a lesson sends the rest empty, whatever its terms.

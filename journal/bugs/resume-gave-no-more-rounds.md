# No `resume` gave an ended job more rounds

**Found by** the independent test of the office's programs. The ending said that more teaching might mend an office's answers. After `resume --set train.rounds=7`, or after the office dropped its `max_epochs`, the job ended again with nothing taught. With 400 such offices, that notice had 27,000 characters.

**Cause.** The leader went by each office's last offer, which the office had cut to the job's old bound and its own old terms. All had scored the model, so the resumed job waited for nobody, and ended before any could offer anew.

**Fix.** An offer has only the office's own bound. A resumed job gathers each office for which it has a round, whatever that office last offered. The ending names ten offices of each kind, and counts the rest. `status --all` and the card still have each.

**Tests.** `test_an_office_offers_the_rounds_that_its_terms_allow_whatever_the_jobs_bound`, `test_a_resume_awaits_an_office_with_wrong_answers_though_it_had_offered_no_round` and `test_the_ending_counts_hundreds_of_offices_in_a_few_lines`.

The first fix waited only `clients.gather_seconds`. The independent test of it found that an office, which asks every 15 s, missed a wait of 2.

**Cost.** Such a `resume` waits for an office that is off, for a minute or `clients.gather_seconds`, whichever is longer.

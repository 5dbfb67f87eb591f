# A job that went on from an export was scored on text that the export had learnt

**Found by** the independent test of the model. **Fixed where an office has its earlier state, and open otherwise.**

**The case.** Three offices' case files each grew by a paragraph between two jobs on pythia-14m. The second reported a held-out loss that rose from 3.652 to 3.735, while on text that nobody had it fell from 3.884 to 3.857.
With more learnt by heart it ended as diverged, with no model. `evaluate` called the same text held out.

**Cause.** Each job draws its held-out documents by the hash of the whole text, so any edit redraws one. The model then forgets what it had learnt of those.

**Fix.** In a job with `model.start_from`, an office reads its earlier jobs' manifests, and gives no loss to a held-out document that it taught in whole or in part (`records/earlier_jobs.py`).
A run that starts from another run's `model` folder copies those manifests, for offices of the same name. `evaluate` calls nothing held out for such a job.

**Not chosen.**

- Holding out other documents instead. The snapshot would depend on the state folder, and an office that lost its disk could not make it again.
- A hash of a document's opening. It survives only additions at the end, groups all letters with one letterhead, and still moves at the margin.
- Digests of the taught text in the export. Whoever has them can test a guess at a passage.

**Tests.** `test_earlier_jobs.py`, `test_a_run_scores_nothing_that_its_starting_model_was_taught` and `test_no_text_is_called_held_out_if_the_job_went_on_from_another_model`.

**Afterwards.** In one run of the first case the loss fell from 3.724 to 3.666, and on text that nobody had from 3.974 to 3.896. One of the three offices had nothing left to score.

**Cost.** Such a job has less text to score, and an office may have none. What is left out of the scores is not trained on either. All earlier jobs count, whether or not the starting model came from them.

**Open.** An office cannot know what it taught if its state folder is new, 0.1.0 made the earlier snapshot, another office had the text, or every paragraph of it has changed.
`test_an_office_with_a_new_state_folder_scores_nothing_that_it_taught` is expected to fail.

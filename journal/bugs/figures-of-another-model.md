# Figures that were not of the model, or not what their names said

**Found by** the independent test of the model that is handed over.

| how it showed | cause | fix | test |
|---|---|---|---|
| "Test answers exact: from 0% to 100%", above a model that gave 0 of 3 | The ending went back to the chosen checkpoint's scores only after a divergence | Any ending gives the losses and scores of the checkpoint that it hands over, and its number as `model_checkpoint` | `test_an_ending_gives_the_scores_of_the_checkpoint_that_it_hands_over` |
| "Better answer preferred: 100%", of a model that preferred it in 0 of 80 pairs | It counted pairs that had moved the right way since the start, however little | That figure is named *gained*. *Preferred* counts pairs whose better answer is the likelier | `test_a_better_answer_that_has_only_gained_is_not_counted_as_preferred` |
| `compare` timed sync to a checkpoint with 17 of 18 answers wrong, at 70 s of 116 | Rounds raise the loss, so both modes crossed the target before them | No checkpoint is timed that lacks a lesson of its run | `test_no_checkpoint_is_timed_that_lacks_its_runs_rounds` |

**Cost.** `compare` runs async a second time more often, since a model that ends short of the target now counts as short. *Preferred* goes by a whole answer's likelihood, which favours the shorter. Offices of 0.5.0 send the old count under that name until they upgrade.

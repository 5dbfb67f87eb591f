# Sound models were withheld for doubts that nobody could clear

**Found by** the simulator's offices that keep hours, in about one seed of sixty.

| how it showed | cause | fix |
|---|---|---|
| A complete job "may have forgotten" an office that had finished, and held nothing out or was off at the end. | Each checkpoint notes who would be in doubt if the job were cut off there. [Keeping a pilot's doubt](forgotten-pilot-was-handed-over.md) kept that note too. | Only what an office's own score has shown is kept, until it scores or teaches again. |
| A model was "unchecked" until approved, once the only office that had taught and held text out had left. | That office still counted as one that could score. | An office that has left counts like one that holds nothing out. The notice still says that the model is unchecked. |

**Cost.** Two more fields in a checkpoint's history.

**Tests.** `test_the_doubt_of_an_unfinished_checkpoint_ends_with_the_job`, the test before it in `tests/protocol/test_crew.py`, and `test_a_pilots_doubt_stands_until_it_scores_again`.

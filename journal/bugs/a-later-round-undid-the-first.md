# A later round undid the first

**Found by** the run of `many-answers` [at full size](../the-job-at-its-limits.md#400-offices-answers). Its export gave 78% of the facts in a new wording.

**Cause.** The offices' own counts show it, as the mean of right chats:

| offices | after the first round | after the main pass | after the second round | all right at the end |
|---|---|---|---|---|
| 113 small ones, in both rounds | 20 of 20 | 15.6 | 20.0 | 112 |
| 100, in the second alone | | 1.8 | 20.0 | 100 |
| **183, in the first alone** | 20 | 20 | **16.3** | **101** |
| 4 large ones, in both | 22 of 109 | 18 | 74 | 0 |

So the second round undid those that only anchors held. Each of them got about 11 passes of an anchor in 500 steps, and many of those were of prose or of a single chat. No office finished its lesson early: each tenth of a round had nearly all of its pupils.

The large offices had two more causes. A chat that neither a check nor a trip had yet shown got one pass, where the rest of its kind got eight. And their second lesson could not grow, since five chats share "Shelf 12", and an answer could have only 32 copies in a lesson of 290 trips.

**Fix.** Offices that are here with all answers right keep a round *company*, with a quarter of a lesson. That replaces the rule that the last round's pupils stay once they have undone somebody. Unseen chats of a kind that is mostly wrong are taught like it, and an answer may have a copy for each step of its own lesson.

How much company is needed was measured once in one process, on pythia-14m with the layers and steps of `studies/round_steps.py`, and no anchors. 47 small offices had all of their facts, and 16 new ones then had a round of eight passes. These got all of theirs in each arm.

| the 47 send, in passes over their chats | 0 | 1 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| Their facts that stay right, in a new wording | 50% | 99.6% | 99.6% | 100% | 100% |
| Steps | 122 | 149 | 176 | 230 | 337 |

The same with 400 offices at rank 64, where 160 had 96% after a first round, and the second had 136 others again, 100 new ones and the four large ones:

| the 160 send, in passes | 0 | **2** | 4 |
|---|---|---|---|
| Their facts that are right, in a new wording | 31% | **98.8%** | 99.3% |
| The large offices', after 8 and 16 passes | 88% | 92% | 90% |
| Steps | 686 | 761 | 836 |

| set aside | why |
|---|---|
| A whole lesson from everyone | It holds no better, and takes `many-answers` past 16 passes. |
| Everyone, in every round | One wrong answer would cost 3,200 trips at 400 offices. So company may at most double a round's steps. |
| More anchors | They cost as much as trips, and teach less in each. They remain all that an absent office has. |

**Tests.** `test_no_office_that_is_here_is_left_to_be_undone_by_the_others_round`, `test_company_at_most_doubles...`, and four in `tests/client/test_lessons.py`. On real nodes, `branches`, `undone` and `large` of `studies/absences.py` gave every office 100%, after 1, 1 and 3 rounds, in one run each.
`many-answers` with 40 offices on pythia-14m ended with every chat right, and no small office was ever undone. Its export gave all of the small offices' facts in the new wording, and 66% of the large one's. That one needed all seven rounds, the last four for 2 to 4 wrong chats.

**Cost.** A round has up to four times the trips and twice the steps. An office that had no need may spend up to five of its seven rounds, each of two to eight passes over a chat.

## Offices that are away

They have only anchors. In the run above, offices with about six anchor passes kept 6 of their 20 chats, those with ten kept 17, and those with fifteen kept 19.6. Passes follow the drift that the last one found, so an office that was last seen early, or on its prose, got few more.

A third of the passes look at each office in turn. In a round, those now come eight times as often to an idle office with vouched chats, and ask those chats. That costs no pass.
In one process, with the 400 offices above, the 160 were held by an imitation of those draws, whose targets were their labels. One run each:

| | passes of the least seen twentieth | the 160's facts | the pupils' facts |
|---|---|---|---|
| Before | 11 | 93% | 93% |
| Now | 15 | 97.5% | 97 to 99.6% |

The test is `test_a_round_looks_mostly_at_idle_offices_answers_and_at_each_in_turn`. It has not run at full size.

## What the fix broke

The independent test of answers found both. A round that was cut short asked for the last check of a pupil that had just taken text back, and had none: `test_offices_that_return_late...` has that case. And `accept` said that chats are repeated only if the office's own are not learnt.

At full size, [the export then gave 98.4%](../the-job-at-its-limits.md#the-same-with-company).

# An office with over a thousand chats was never learnt

**Found by** the run of 400 offices, whose four largest ended unlearnt, and by the review of the census.

**Cause.** A check had to fit one evaluation, which servers bound at 64 micro-batches of chats. What lay beyond counted as not asked, and an answer that was undone there was never seen. One wrong answer in the sample also ended the check, so the others waited for a later round.

| way out | verdict |
|---|---|
| A bound that follows the office's text | Every scoring, and so a stopped job's model, would wait for the largest office. Servers of 0.5.0 refuse more than 64. |
| Ask every chat before an ending | An office of letters is settled by its first wrong one. To ask the rest is a forward pass over all of them, one round trip at a time, and changes no state. |
| **Pieces of 64, while they could matter** | Chosen. No message grows but the census, by one flag. |

**Fix.** An office keeps its check while the weights stay the same, and each evaluation takes it further (`client/answer_check.py`). Its census says whether more could change its state or its lesson. The leader then orders another check, before it chooses pupils and before an ending. A stop can come between any two.
A false claim of more is heeded for twice the micro-batches that the office has taught, and for a fiftieth of a time limit.

**Recital.** The same pass could try all unvouched text, and was not made to. The verdict takes three passages, since chance gives one among hundreds of offices, so a lone secret would be seen and still not count.

**Tests.** `test_an_answer_that_was_undone_is_found_among_thousands`, `test_an_office_of_thousands_is_learnt_once_each_chat_has_been_asked_once`, `test_a_large_office_is_asked_until_its_check_is_whole` and `test_no_claim_makes_a_check_outlast_the_text_or_the_limit_or_a_stop`.

At first every round waited for the whole check. An office of 30,012 chats with twelve wrong facts then spent two thirds of each round's time on it. So where the sample itself calls for a round, an office gets three pieces and twice its lesson. The rest is asked once those are right, or at the ending.

**Cost.** An ending waits for one forward pass over the largest office's vouched chats, unless most of its sample is wrong. For a lone office with 30,012 chats that took about 85 s, beside a main pass of about 200 s, in one run on a tiny model. A second check of the same weights now asks nothing again. An office that restarts begins its check anew.

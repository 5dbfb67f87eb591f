# An office with feedback crashed once it had gone back to 0.4.0

**Found by** the independent test of the operator's tools. Before `upgrade --finish`, the office's timer may go back. Release 0.4.0 then opened the snapshot, and died at every start with an `IndexError`.

**Cause.** Feedback has four bits in each token, which that release takes for part of the id. They were written whatever the cluster's level.

| option | why not, or why |
|---|---|
| A new number for the format | 0.4.0 would make another snapshot, which the servers refuse as other text. And 0.5.0 would give up a sound one. |
| Plain tokens, with the marks in the manifest | 0.5.0 needs them in the tokens, and a reread by 0.4.0 would drop them. |
| **No marks until the level allows them** | It is what the office would have stored under 0.4.0, a day earlier. |

**Fix.** The greeting says whether marks may be stored. Until then a good answer or a correction is a plain chat, also in the test folder. A chat with only a bad answer is skipped, and named.

**Test.** `test_feedback_is_marked_only_once_no_office_can_go_back`. On real processes, the office trained on under 0.4.0.

**Cost.** An office that joins a job during an upgrade from 0.4.0 teaches that job no preferences. One that is upgraded by hand before its servers gets no such greeting.

**A bug of this fix.** The independent test of the office lost such a snapshot after `--finish`. The same files then got marks, and the servers refused them as other text. A job's snapshot now stays as it began: the manifest says so, and so does the office's record of what was accepted. `test_the_same_files_give_a_lost_snapshot_again_under_another_greeting` shows it.

**Still open,** as that test's expected failure: with the whole state folder lost, nothing says which it was. To try the other way after each refusal would prepare every office's wrong folder twice.

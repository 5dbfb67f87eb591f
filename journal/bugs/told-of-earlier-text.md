# Counts and notices that outlived what they were about

**Found by** reading the code after the fixes to checks and withdrawals, and the third by the independent test of offices.

| it showed | cause | fix | test |
|---|---|---|---|
| An office was `learnt` on text that it had since corrected. | Its checks go when it comes back with other chats. One that its server still held, while it waited for other offices, was entered afterwards. | A count is entered only if it is of the office's present chats. | `test_a_check_that_comes_after_its_office_has_reread_is_not_of_the_new_text` |
| A restored folder withdrew more, and the servers kept its anchors. | Withdrawals were counted by occasion, so two files at once reached the same count as one. | They are counted by file. | `test_a_restored_folder_that_withdraws_more_does_not_pass_for_the_same_text` |
| The page showed one job's refused fetch under the next job's model. | The last fetch was shown for ever. | It is shown while the job and the fetched models are the same. | `test_a_refused_fetch_is_not_shown_once_it_is_outdated` |
| The page's check could not be stopped. | It had no button. | It has one, which also drops what it had found. | `test_a_check_can_be_stopped_and_then_vouches_for_nothing` |

The first two were shown on the leader and on snapshots, and not on running nodes. A restored folder that puts one file back and withdraws another still reaches the same count.

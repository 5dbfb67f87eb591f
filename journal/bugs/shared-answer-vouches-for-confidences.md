# Two clients with one illness vouch for each other (open)

**Found by** the independent test of [vouching](../vouching.md). A log had 24 clients and 8 illnesses. At the defaults, rounds taught 22 of them, where one pass gives 7, and the model was handed over.

**Cause.** An answer that ends two rows vouches for both. That shows the answer to be common, and not that its link to the question is public. Labels have the same shape, so no rule of words can part them.

| option | cost |
|---|---|
| **Keep the rule,** and have `check`, the page and the manual say that such rows count. Chosen for now | The leak stays for an office that does not read that. |
| Drop that way of vouching from `vouching.rows_in`. Not tried | Labels, and facts in several wordings, get no rounds until their files are renamed. The deployed job, and most tests and benchmarks of answers, would need that. Their wrong answers would be named, and none would leak. |

**Test.** `test_two_clients_with_one_illness_do_not_vouch_for_each_other`, which is expected to fail.

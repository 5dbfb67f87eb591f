# Work that is in the history, but not in the tree

These commits are ancestors of the main line, so merging them does nothing. Apply their differences.

| work | commit | state |
|---|---|---|
| One rule for any absence | 629a9d93, and 787c34ea for its earlier state merged with the waiting merges and the row below | On an earlier state, the five cases of late, early, resumed and round-the-clock offices each held once. It has not passed the full tests. |
| Exports, templates, `evaluate`, `compare`, downloads and emptied logs | b6d843b1 | Its cases held, but it has not had the full tests. It lets `compare` leave models from unequal points, which weakens a promise. |
| Clause numbers, cells, signs, dates and justified lines | f1dd69a7 | It has not had the full tests. |
| A simulator of the life cycle with vanishing disks, newcomers, verdicts and two operator folders | 2a07a679, and any later work up to 3cfc5801 | Five cases of `test_breaking_a_rule_is_caught` failed: "a try outranks saved work", "a fork leaves no strays" and "a lost copy is deleted" with "a wrong model was handed over", and "nothing is awaited" and "a hold is no order" with "a pinned copy was deleted". Whether the product or the referee is wrong is not known. |

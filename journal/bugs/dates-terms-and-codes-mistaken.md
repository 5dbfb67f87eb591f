# More dates and terms were taken for identifiers, and some identifiers stayed

**Found by** the review of what 0.3.0 admits, and the detection benchmark's hard passages. "3M" was a lead from the independent test of an office's files.

| How it showed | Cause | Fix |
|---|---|---|
| A listed "3M Tooling Ltd" stayed as "3M". A listed "St" spoilt "21st". | Words were only letters. | A listed word with digits is sought whole, and an ordinal's ending is no name. |
| "The deceased (2 June 1931 to ...)" and "the baby arrived on" kept a birth. | No word of birth | Both are notations of a birth. |
| Clients stayed as labels after "Which matter is it?" or "Identify the appellant." | Only "who" and "name" asked for a person. | So does a question for a party or a matter. |
| "born abroad and came here on", and a date after "DOB: unknown.", were replaced. | The next date was always the birth. | Not if another event leads to it. |
| "1250 a month" changed with 1250 Cedar Road. | Equal figures were one number. | A short figure with a unit of time is a quantity. |
| "quantum meruit" and "nunc pro tunc" got names. | The dictionary lacked them. | It has more law Latin. |

**Tests.** The last four in `tests/records/pseudonyms/test_lookalikes.py`, and `NAMES` in `test_labels.py`.

**Cost.** These rules were written from the hard passages, so the fall in their counts says little about other text.

**Still open,** in `test_still_wrong.py`, which has the expected failures of 0.2.0 again.
- An answer can be any function of a replaced value. Only the value itself fits them all, so no surrogate can.
- "Daubert requires", "owed to van" and a diary's date after a birth each have a twin that means the opposite.
- "Cohan v. Commissioner, 11 BTA 743" has the shape of "A v. B, 22 DR 341", whose parties must go. "Under Wade" may be the case or the client.
- An 18th birthday is also the day on which a limitation starts or support ends. If it moves, each deadline that is counted from it no longer fits.
- One Mr Green still costs an office its labels. Without that rule, a client who is the answer to many chats would stay.

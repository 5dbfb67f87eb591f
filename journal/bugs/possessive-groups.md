# Numbers in groups stayed real on Debian 12's Python

**Found by** the independent test of an installation. Three of five stayed.

**Cause.** Before 3.11.5, `re` matches a possessive group wrongly. Five patterns had one, and CI ran only on 3.11.7.

**Fix.** Each is an atomic group. `make test-system-python`, which CI runs, repeats `tests/records` on `/usr/bin/python3`.

**Tests.** `test_a_number_in_groups_goes_though_a_word_follows`, on that Python.

**Cost.** CI runs those tests twice. Borrowing the packages of `.venv` spares a second installation.

# Whole kinds of births, addresses and numbers stayed real

**Found by** the independent test of an office's files, in depositions, forms and petitions.

**Cause.** The patterns saw a text only as it is laid out, and knew few notations.

**Fix.** They also read it without blanks, leaders, line numbers and wrapping (`running_text.py`). Addresses follow the US Postal Service's grammar, and case numbers the form year, type, serial. An answer is found by its speaker's mark. Masked numbers, digits in boxes, lists of children, "b. 1961" and "(at)" are known.

**Tests.** `test_numbers.py` and the seeded `test_planted.py`, in `tests/records/pseudonyms/`.

**Cost.** The patterns run once more over a laid-out text that has a digit. That was not timed. No count of the detection benchmark changed.

# A reread missed answers that two long forms swap

**Found by** an earlier review, and known in release 0.3.0. Each answer stayed below the wrong client's name. So did one form's old answer, if another form had the same.

**Cause.** A short line is known by the 16 above it, and stayed as long as any file held it.

**Fix.** A taught document lives on in the first document that is alone in holding one of its lines. Its later short lines that this one lacks are erased, and taught from a document that has them (`records/stray_lines.py`). Nothing new is stored, so it works for older snapshots too.

**What failed.** [Knowing a line by all those above it](../what-a-reading-owes.md).

**Test.** `test_answers_that_two_long_forms_swap_are_taught_again`.

**Cost.** Such a line may be learnt twice. A reread keeps one more entry in memory for each line. An answer that is taught again is read under 16 lines, so it is not tied to a name further up.

**Left.** A sorted list of short lines is still taught again. "Paid? Yes Signed? No" and "Paid? No Signed? Yes" also differ only in their order, and there the answers must be.

# Copies of test text were learnt

**Found** by the independent tests of the client and the readers: chats with an end token, a form under a heading, and paragraphs wrapped at 72 columns.

**Cause.** The data's documents were digested without their control tokens, and the test's with them. A line's digest depends on its wrapping and on the lines above it.

**Fix.** Both sides pass the same screen. The words of each test document, paragraph and long line are looked for in the data, and a line that lies wholly within them is withheld. Matching any run of words was rejected, since forms share their questions and would lose their answers.

Two cases stayed at first. A paragraph that shares its line with other words now gets a line of its own, so only those are learnt. And when the test folder changes during a job, the listed files are searched once more, which costs one reading of them.

**Test.** `tests/records/test_copies_of_tests.py`.

**Later.** The independent test of this fix renamed a file before it gave `--test-data`, and its copy stayed. Only the snapshot's own list of files had been searched. Now today's files are searched too (`test_a_copy_is_withdrawn_from_a_file_that_was_renamed_since`).

# "Learnt, 0 wrong" was said of all chats, when the check had seen a part or an altered copy

**Found by** the independent tests of the model, the office and the limits, in 0.5.0. Wrong answers were hidden by pseudonyms, a long system prompt, 8,192 other chats, twenty letters, a job of new text, a later job that the office took no part in, and a lost snapshot. A row that was given twice was dropped as a repeat, so the manual's cure did nothing.

**Cause.** The check counted a sample of the snapshot's tokens, and left out whatever it guessed to be free-form. Nothing knew how many chats the folder had.

**Fix.** The snapshot has a [roll of the folder's chats](../vouching.md), and each check counts every one as right, wrong, or not judged with a reason. "Learnt" means that all are right. The teachers of the starting model count among those who must check. A check of text that has been edited since is dropped, where before only a change in the number of answers dropped it.

**Tests.** `test_vouching.py`, with a seeded property over folders and rereads, and `test_answers.py`.

**Cost.** More offices are named. Noisy labels end as "stuck", and no longer as "learnt".

The first fix missed rows that a reader skips, as for an unclear rating: its independent test found an office "learnt" with 8 of 12 fees held back. What is skipped in a file of chats now counts as left out, and a vouched file that cannot be read counts as one.

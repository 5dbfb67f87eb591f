# An office with lists of keywords was paused as faulty

**Found by** the independent test of the model. 0.1.0 learnt such text.

**The case.** pythia-14m, derived settings, six offices with prose, and one with 120 pairs whose answers are 40 topic words with spaces between.
Every trip of that office was declined for wrong labels. It was paused three times, and the job ended incomplete.

**Cause.** Past an answer's 16th token, such a list surprises the trained and the base model by 4 to 6 nats, as wrong labels do.
Nothing was applied, so the model never grew used to it.

**Fix.** A true label is the next token of the input, however unlikely. So two labels' rows of the head are alike where tensor 1 is alike one place later.
`follows_text` correlates those likenesses over all pairs of up to 256 tokens, and a surprising trip that shows them passes. It forms no token number.

| labels, at one client layer | correlation at the same place | one later | two later |
|---|---|---|---|
| A list of random words | 0.01 | **0.38** | 0.00 |
| The list's, shifted | 0.32 | -0.01 | 0.01 |
| Random | 0.00 | 0.00 | 0.01 |

That needs some tens of tokens. So a trip with under 128 tokens to learn passes if its answers [end as they should](short-answers-wrong-labels.md).

**Not chosen.** To pass every answer that ends well would have left lists in prose refused. The labels' logits in tensor 2 did not tell true from shifted.
Their embeddings in tensor 1 did at a shallow cut, but take the tokens' numbers.

**Test.** `test_long_lists_of_keywords_are_learnt_unless_their_labels_are_wrong`, at three cuts and five codings.

**Afterwards.** The case ended complete, with nothing declined. So did one with five such offices among nine: keywords in pairs and in prose, terse notes, names and interleaved columns.

**Cost.** For a surprising trip, four products of 256 rows and perhaps a sweep of the head. A fault inside an answer now passes in any trip with under 128 tokens to learn, where it passed only in an answer's first 16.
The likeness is weak at the deepest cuts: about 0.06 for random tokens after 29 of SmolLM2-135M's 30 layers, against a bar of 0.04.

## Lists with leaders

The independent retest of [a later change](wrong-labels-passed-the-screen.md) found lists that this check fails: words followed by a run of dots. In a run, a true label is also the token before it, so it looks shifted. Beside other offices' prose, such an office was declined even without that change.
A trip that fails is now judged again on only the labels that it has at most four times. None of 150 such trips is then declined: pythia-14m, three cuts, two codings and 25 shapes. Leaving out only immediate repeats had still declined 10.
That costs a second check of a trip that fails the first, and gives wrong labels a second chance. The test is `test_a_list_of_keywords_with_leaders_is_learnt_beside_other_offices_prose`.

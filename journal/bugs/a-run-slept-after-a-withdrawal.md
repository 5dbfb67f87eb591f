# After one withdrawal, a run ignored exclusions for minutes

**Found by** the independent retest of dealt text. With 20 MB of text, a second exclusion was still unheeded after 120 s.

**Cause.** The run rests 50 times as long as a look took, and counted the rewriting of the shares as part of the look.

**Fix.** A look that withdrew something is followed by the shortest rest.

**Test.** `test_a_long_withdrawal_does_not_put_off_the_next_look`.

# `audit` reported a false violation after a second `recover --checkpoint`

- **Found by** the second independent test of the operator's tools, on separate processes.
- **Showed as** "generation 2 began from checkpoint 3, although 4 was committed", for good.
- **Cause.** The commit record kept only the last step back.
- **Fix.** It lists them all, in `gone_back_to`.
- **Tests.** `test_every_step_back_is_recorded_for_the_audit` and `test_steps_that_the_operator_gave_up_by_recover_are_named`.
- **Afterwards.** The first case holds. It costs one number in the record for each.

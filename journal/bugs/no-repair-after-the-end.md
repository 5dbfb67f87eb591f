# A finished or stopped job never repaired its copies

- **Found by** the independent tests of the tier and of the operator's tools.
- **Showed as** three disks replaced one at a time after the end. The model was gone, and `status` said "complete".
- **Cause.** Repair ran inside a generation, and an ended job has none.
- **Fix.** 0.2.0 already ran its scrub outside generations, and both scripts held on it. That covered only a
  checkpoint's first holders, four checkpoints and the current job. `server/upkeep.py` now covers all, and `status`
  says when copies are short. See [who looks after a copy](holders-fixed-at-commit.md) for the design.
- **Tests.** `tests/server/test_upkeep.py`: `test_disks_may_be_replaced_in_turn` and
  `test_an_earlier_jobs_checkpoints_are_looked_after_too`.
- **Afterwards.** Both scripts hold.

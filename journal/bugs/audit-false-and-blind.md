# `audit` reported false violations, and claimed more than it saw

**Found by** the independent test of the operator's tools, and planted faults.

| how it showed | cause | fix |
|---|---|---|
| "Two shared blocks" and "applied twice" after a restore | A restore uses generations' and checkpoints' numbers again, and offices' logs have both histories | Where the servers' logs break off, an office's steps are in doubt until it holds a block that they made. Those are named, and not checked. |
| A violation after `recover --checkpoint` | Only a divergence could go back | The last recovery's step back is named under "Not checked". |
| The merges of a commit with no log line went unchecked | Nothing said how many it had | A server's `resume` has `merges`, and the `fold` lines give the rest. |
| Any unlogged ledger entry excused every withdrawal | The excuse was too wide | Only a leader's missing log does, and the report says so. |
| A plain "held" over unlogged entries | They did not count as a gap | They do. Offices with no log were already named in 0.2.0. |

**Tests.** The last four in `test_audit_events.py`. The first case now finds no violation.

**Still open.** A fault that leaves no mark in the logs passes (`test_a_gradient_that_is_added_twice_and_logged_once`, expected to fail). No reading of logs can find it:
the audit would have to compute the job again from the offices' text. The suite counts in the weights instead (`audit.md`). An earlier `recover` that went back, and logs of lost
servers whose numbers were used again, still show as violations. Numbers that are never used twice would cure the second, and the doubt.

**Cost.** One more field in the event log.

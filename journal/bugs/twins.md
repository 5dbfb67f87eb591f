# Two machines with one invite evicted each other

**Found by** the independent tests of the server tier and the operator's tools. On 0.2.0, a replaced machine that booted again caused 94 rollbacks in 60 s.

**Cause.** The leader took each new connection of a name for that server's return.

**Fix.** A server's lease of life now names its host, boot and folder. A process that starts and finds another's waits, and logs where the other runs. One that was running and finds its lease taken exits 1.
The newcomer does not exit, because the lease may be a dead process's, and because it is the one that should serve once the other is stopped.

**Tests.** `test_of_two_machines_with_one_invite_only_one_serves`. The first case now has no rollback, and 16 commits. It had waited for the old machine to cause a regrouping, and now also for that log line.

0.2.0 had cured the other two. The older copy of an office is turned away for good (`test_a_second_copy_that_stays_does_not_push_out_the_first_again`). One of two servers sits out if it keeps
falling silent (`test_one_of_two_servers_that_keeps_falling_silent_sits_out`), and its case had 3 rollbacks in 7 silences.

**Cost.** A server that restarts on another machine or folder waits up to 6 s. A leader's own silence still does not count towards sitting out.

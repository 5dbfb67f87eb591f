# A server with later work held up the cluster after the operator had given that work up

**Found by** the third independent test of the operator's tools, in two ways. After `revoke --now`, the server ran on, and every command still said that the registry was outdated. And if its later work was a later job, `recover --checkpoint N` refused.

**Cause.** The server renewed its warning before it read the roster. `recover` refused a server's word of another job whether or not a checkpoint was named.

**Fix.** Before it warns, a server asks whether its own invite has ended, which no outdated registry can say wrongly. It then exits 2. With `--checkpoint`, a word of another job is passed over, and that job's checkpoints stay as strays.

**Tests.** `test_a_server_with_later_work_exits_once_its_invite_has_ended` and `test_a_returning_servers_later_job_can_be_given_up`. Both first cases hold.

**Cost.** None. The last warning lasts up to 6 s more.

# Every copy was in one place

**The problem.** The copies went to the leader and the first two others by name. Neighbours by name tend to share a rack or a building. When the first three of six servers were lost, so was the job.

**The rule.** A commit needs three copies, at two sites if a second can store one. With the same loss, and a restart of the other three, the job now went on from its newest checkpoint,
committed three times in the next 50 s, and said that one site was left.

| choice | rejected | why |
|---|---|---|
| Evenly spaced in the order of sites and names, one place on with each checkpoint | By a hash | One checkpoint in ten would have all its copies in the first or the second half of six servers. Even spacing has none. |
| Servers with no site are one more site | Ignoring them | A cluster that adds its first server with `--site` should span both at once. |
| Wait 60 s for another site whose disks hang | For ever; or 2 s, as for one disk | The first stops all saving. The second would give up a site that only has to download the checkpoint. |
| The site is in the roster | In the invite, or an option of the server | The leader, repairs and `status` need it while that server is down. |

**The cost.** The leader no longer has each checkpoint, and the kept ones lie on more servers. So one folder of a running job is less likely to hold the newest, and `recover` may name another to bring.

**Repair** follows the same rule, in `next_holders`. The simulator has no repairs, so 5,000 seeded cases check that function by itself, and a test with real servers checks its use.

`local.sites` is left out of the job's encoding while it is unset. An office of 0.2.0 rejects settings with a key that it does not know, even a null one.

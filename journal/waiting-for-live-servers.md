# Whom a regrouping waits for

**The problem.** Every generation's end closes all links. The next leader went on 1 s after the last former member had dialled, or after 0.35 s if only one was missing. A follower needs a look at the registry, a call for the lease and a TLS dial, which is about nine round trips. So from about 100 ms a live server was taken for gone: see [the salvage at one site](bugs/salvage-was-saved-at-one-site.md) and [the late servers](bugs/late-servers-were-taken-for-gone.md).

**The rule** is in `protocol/muster.py`. The list is the servers that hold an `alive/` lease, and the deadline is the 6 s of silence that count as a death, from the start of the gathering. A save counts the same servers as able to store. The two short waits, and the special case for a tier in which most are late, are gone.

| option | why or why not |
|---|---|
| Wait for every lease holder, and no more | A dead process's lease lasts 6 s, so every crash would stop the tier that long. It took under 1 s. |
| **And knock at the door of each that is missing** | A dead process refuses at once, which is better evidence than 0.35 s of silence, and quicker. A paused or distant one does not refuse, and is awaited. |
| Let a refusal end a save's wait for a second site too | The first version did. The independent test of this fix put the other site's only server behind a firewall that refuses calls. It dialled out and stored every ordinary checkpoint, but not a salvage of 433 steps. That wait now goes by the lease alone. |
| Believe a refusal after an orderly end too | A firewall may refuse only the leader's calls. That server would then miss every regrouping that was made for it. |
| Keep the links across a regrouping | It does not help when the leader changes, which is the case that loses data. Not built. |
| Begin a generation only from a commit | It removes the hand-on from memory, at about 45 s for each join of a large job, and a salvage would still need the wait. Not built. |

**What is no evidence.** For 6 s after this server lacked the registry, a missing lease says nothing, since each server finds the registry again at its own time. A `loading/` lease outlasted the loading by 6 s, and the first version of this rule left sound servers out after a death in a job's first seconds, which `test_system_survivors` showed. A server now frees it before it first dials.

**A newcomer that needs over 6 s** would still have the tier regroup for ever. It sits out for a term that doubles from 30 s, and `status` names it.

**SIGTERM between two generations.** A server stays while the commit record says that its last generation has unsaved work. It says in its `Join` that it is leaving, is asked for its offer, and is a member only if there is a salvage.

**Found on the way.** A new leader had timed no save, so it held a newcomer's download to 5 s, whatever the checkpoint's size. With 1.2 GB at a gigabit, a sound server sat out until the next save. It now goes by the size until it has a time.

**Cost.** A regrouping lasts until the farthest server has dialled. A leader that is cut from its peers but has the registry stands down after 6 s of gathering, where it took 1 s. A server that is paused just as a regrouping begins costs it up to 6 s, and so does the crash of a site's last server.

**Measured,** once, with five real servers at two sites 300 ms apart, and three members of etcd, one of them at the second site. The leader and a distant follower each got SIGTERM and SIGKILL, and each returned. The eight regroupings had every live server, and none rolled back. From a generation's end to the next one's start took 5 to 6 s, and 9 s after the leader's death. All ran on three cores.

# An exception in the rules

**The problem.** Its fate depended on the door. In a poll it ended the process, with its anchors, and the next leader could meet the same state. In a peer's message the listener logged it and dropped the link, and the half-changed core ran on. [A dismissed office](bugs/dismissed-office-killed-the-leader.md) showed the first.

**The guard** is `server/defects.py`. An exception whose traceback passes through `protocol/` is a *defect*, at whichever door. It ends that server's generation, whose cores are thrown away. The server answers the next leader's probe with a `Veto` that names the type and the place, so nothing unsaved is kept. The leader counts it in `Commit.defects`. A save with new work clears the count, and so does `resume`. The third ends the job as failed.

| option | why or why not |
|---|---|
| A proxy around each core | It costs a call on every message, and hides the types. |
| **Tell it by the traceback** | Every poller's failure already reaches one place. Only the handlers of peers, a flush and the report needed a `with`. |
| Treat every exception so | A lack of memory, or a fault of torch's, needs a new process. |

**Not covered.** An exception outside any generation still ends the process, as does one while the broken shard is shut down. An office's client already exits on one, and says why.

**The simulator** kept its features in seven families, with no dismissal, one set of settings and a registry that was never late. `--mixed` draws each by itself, and times some faults by the leader's phase. Its first 90 seeds showed a job that regrouped for ever for a round that called nobody. Of seeds 0 to 1199, three more failed. One was [a hang](bugs/smaller-batch-got-no-slot.md), and one the referee's own mistake. Seed 1158 still fails: a round with a batch of one steps every 1.7 s, and a trip waits 29 s for its slot.

**Tests.** `test_system_defects.py` and `test_mixed_jobs.py`.

**Cost.** A defect undoes all unsaved work, where a crash would have been salvaged.

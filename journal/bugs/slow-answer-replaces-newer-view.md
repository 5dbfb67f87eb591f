# One slow answer of etcd at a job's start ended a server

**Found by** the second independent test of the core: followers crashed with a wrong adapter rank. To repeat it, a proxy held one answer with the unresolved job until a later look had read the resolved one. The server exited with "model.client_layers was None when this job began".

**Cause.** Looks at the registry ran on three threads, and each wrote its result when it ended. The model was built from the older job. The same mistake was in four more places, which only tests have shown:

- A look that had read the commit record before the server's own commit put the older record back.
- A slow commit of an ending put it back after the `resume` that followed it, in `registry.json` too.
- A slow read of the roster vouched for an office that a later read had seen revoked.
- A read from before a revocation cleared the doubt that another server or the operator had raised since.

**Fix.** Looks take turns on one thread, and a caller shares any look that began after its call. Of two overlapping reads or writes of the commit record, the higher revision counts. A read of the roster stores all that is known by its end, and clears only earlier doubts.

**Rejected.** Dropping a look if a later one has ended: the later one may have read a key first. Ordering by revision alone: a rebuilt registry counts afresh.

**Tests.** `tests/server/test_slow_answers.py`. In the first case the server now waits for the held answer, and saves.

**Cost.** A look can wait for one that is under way.

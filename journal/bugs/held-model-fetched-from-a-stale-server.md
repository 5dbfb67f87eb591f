# A server that had been cut off gave out a model that was held for approval

**Found by** reading where the shells decide a rule of the life cycle, and then repeated with a real server, registry and office.

**Cause.** For a fetch, a server read the commit record afresh, but took `clients.fetch` and `clients.only` from its last poll. If it was paused or cut off from before a `resume` that changed them
until the job had ended again, it gave out the new model on the old terms. The gap lasted until its next poll, about a second.

**Fix.** `Watch.confirmed_commit` polls the registry if the record has other orders than the last poll saw. Every `resume` changes the orders, after it has stored its settings.

**Rejected.** Letting `awaits_approval` also heed `orders.is_holding`, which needs no read. It mends the hold, but not `clients.only`.

**Tests.** `tests/server/test_fetch_after_a_resume.py`. Without the fix, both cases get the model.

**Cost.** One more poll, only in the second after a command.

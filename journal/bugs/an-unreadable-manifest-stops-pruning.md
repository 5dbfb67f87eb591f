# One unreadable manifest stopped a server's pruning and its record

**Found by** the independent test of the core. A server returned with a read error on an old checkpoint's manifest. It trained, but had 40 copies after 40 checkpoints, and its `registry.json` never moved on.

**Cause.** Listing a folder's copies raised the error, and the record's writer swallowed it at every look.

**Fix.** Such a copy is listed by its name, and unlisted work is matched by name. Passing over it would have been simpler, but a passing error would then have let saved work be pruned.

**Test.** `test_an_unreadable_manifest_stops_no_record_and_costs_no_stray`.

**Cost.** None.

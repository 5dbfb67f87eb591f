# `recover` let offices fetch a model that was held back

**Found by** the third independent test of the operator's tools. After a first recovery, the operator set `clients.fetch = "approved"`. A server with later work returned, and after `recover` with its folder, `fetch` needed no approval. A lead said the same of a folder whose `registry.json` is damaged.

**Cause.** Settings come from the source with the newest work, or with no record from the checkpoint. Neither need have the latest settings.

**Fix.** A job is held if the registry, any folder or any waiting server says so. It is also held if a record is damaged and no other has its settings. `recover` names each job that needs approval.

**Rejected.** Going by `resumed_at`. `recover` sets that too, so an old backup's settings would win over a server's later ones.

**Tests.** `test_a_returning_servers_later_work_does_not_lift_a_hold` and `test_a_model_is_held_if_the_only_record_of_its_settings_is_damaged`. `test_a_damaged_copy_of_the_registry_is_left_out_and_written_anew` now expects the hold. The first case holds.

**Cost.** An old folder brings back a hold that was lifted since. Other settings and dismissals still go with the newest work.

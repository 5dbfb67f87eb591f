# A job started from another adapter than its digest names

**Found by** the independent test of the operator's tools. Another checkpoint was exported to `model.start_from` while the server waited for offices, and the job trained from that.

**Cause.** The server checked the user's folder once, and read it later.

**Fix.** It copies an adapter into its own folder, and checks the copy.

The same test found that a server could not send an earlier job's base model, since it looked only among the files that it had been sent. It now looks where that job had it.

**Tests.** `test_supplies.py`. **Cost.** One adapter's room on each server.

# Only `run` checked the split

**Found by** the tests of whole jobs. By `init` and `server`, a Granite model trained wrongly and reported success.

**Cause.** The check was one of `run`'s own steps.

**Fix.** 0.2.0 had it already: `server/model_check.py` is called by `init`, `submit` and any server that finds no mark, and scaled logits are supported. `plan` now calls it too.

**Tests.** `test_init_refuses_what_cannot_be_trained` and `test_a_server_checks_a_model_that_init_did_not`. The first case gains 0.12 nats. **Cost.** `init` needs the base model.

# Asking the hub moved the cache, and a model's files were guessed

**How it showed.** After `export`, the base model no longer loaded offline. And a model whose shards were not named `model*` was never downloaded whole.

**Cause.** `resolve_revision` also points the cache's branch at the commit that it finds, downloaded or not. And downloads went by a pattern of names.

**Fix.** A commit is asked for with `model_info`, which writes nothing. The branch is moved in one place, once that commit's files are whole. Shards are those that the index names, which also spares other copies of the weights, such as `model.fp16.safetensors`.

**Tests.** `tests/learning/test_hub.py`.

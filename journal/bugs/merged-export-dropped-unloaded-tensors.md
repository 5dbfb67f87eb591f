# A merged export dropped a multi-token head

**Found by** the independent check of reported problems with models. A Qwen3.5 export lacked the 15 `mtp` tensors that its config announced.

**Cause.** The export was saved by `transformers`, which never loads them.

**Fix.** Every stored weight that `transformers` has no place for goes into one more shard, unchanged. Masks and frequencies that old files keep inside a layer stay out.

**Test.** `test_a_whole_model_keeps_what_transformers_does_not_load`.

**Cost.** Such an export is sharded, and those tensors are held in memory once. The head is not trained.

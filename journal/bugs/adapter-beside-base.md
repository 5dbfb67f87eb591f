# An adapter in the base's folder replaced the training in an export

**Found by** the independent test of everyday use. A full job's export scored as the base, with exit 0.

**Cause.** Training reads the weights itself, but `from_pretrained` attaches any adapter in the folder.

**Fix.** `require_whole` refuses such a folder and names the two files. New jobs were already refused, as "an adapter". Now a job that has
begun is too, in `export`, `fetch`, `evaluate` and `compare`. Ignoring the adapter would not do: an exported adapter names that folder, and
the user's own `from_pretrained` would attach the stray one.

**Test.** `test_an_adapter_beside_the_base_is_refused_by_name`. The first case's script expects `run` to train, so it now stops at the refusal (exit 2)
and gives no verdict. **Cost.** None.

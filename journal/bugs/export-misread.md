# An export named the wrong base, or was misread

**Found by** the tests of whole jobs, and the independent test of everyday use. The leftover template and the snippet's fp16 were already fixed in 0.2.0 (`test_export.py`).

**The base's old path.** An adapter named `model.name`, whatever folder it was made from. It now names that folder, unless the hub is known to have the model (`name_for_readers`).

**`transformers` 4.57** could not load the tokenizer: version 5 writes a class and a list that it does not know. And if version 5 had saved the base, 4.57 passed over
`rope_parameters` in silence. `learning/older_readers.py` writes what both read.

Merged exports of 15 families with random weights and odd rotary settings, and of pythia-14m, SmolLM2-135M-Instruct and distilgpt2, were loaded in 4.57.6. All gave the offices' ids,
and the same loss to four decimals, but for a GPT-2 with `scale_attn_by_inverse_layer_idx` (5.7347 against 5.7310, cause not found). Adapters were not tried in 4.57, and the
suite has only version 5, so it checks the files' keys.

**Tests.** `test_an_adapter_names_a_place_that_has_its_base` and `test_a_whole_model_is_also_in_the_words_of_transformers_4`.

**Cost.** An export's tokenizer has the general class. The steps in `docs/serving.md` were not run again.

# An export was called done without being loaded

**How it showed.** `export --merged` exited 0 for Gemma 4's text model and Laguna, and stock `transformers` raised `KeyError('full_attention')` on the result.

**Cause.** The rotary settings were also written in version 4's names. Where each kind of layer has its own, version 5 read the flat copy in their place. Nothing ever read an export back.

**Fix.** The older names are written only if version 5 makes the same of the config with them as without. That needs no list of families.
Each export is then read back in its scratch folder: the tokenizer, the config, an adapter's tensors through both `transformers` and `peft`, and a whole model's logits. A new job does the same with a trial export, but for a whole model's weights.

**What failed.** Loading an adapter into a model on the meta device leaves the adapter there too, so nothing can be compared. A model whose every tensor is one expanded zero takes no memory and works.
Comparing logits alone would miss a wrong rotary scale, which 16 tokens hardly feel, so configs are compared too.

**Cost,** in seconds, one run each on one core:

| | the trial | an adapter's export | a merged export |
|---|---|---|---|
| pythia-14m | 1.8 | 2.0 | 2.4 |
| distilgpt2 | 1.1 | 1.1 | 3.2 |
| SmolLM2-135M-Instruct | 2.7 | 3.3 | 6.0 |

The exports' figures are whole, with their checks. A job that has begun is not tried again, so that it can always finish.

**Tests.** `tests/learning/test_export.py` and `test_every_family.py`.

## Every family

`test_every_family.py` shrinks each of the 294 families that `transformers` 5.27 lists for text, or for images and text, from its own defaults. Each is refused in words, or is planned, started from an adapter that stock `peft` made, exported both ways and loaded. It takes about four minutes of one core.
The trial export refuses two that used to train: GLM-4V-MoE and Qwen3-Omni's thinker, where `peft` adapts other matrices than were trained.
21 families are named and left out, since their settings depend on each other or their towers stay large. For those, only the trial and the check of each export stand.

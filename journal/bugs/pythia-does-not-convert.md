# The steps for llama.cpp fail for Pythia

**Found by** the independent test of the model. The converter stops with `KeyError: 'rotary_pct'`, on the untouched base model too.

**Cause.** It reads the config through `transformers` 5, which renames that key. The export has it under both names already.

**Fix.** None is possible in the export, so [serving](../../docs/models.md#serving-with-llamacpp) now states the limit. There is no test, since the converter is not among the dependencies.

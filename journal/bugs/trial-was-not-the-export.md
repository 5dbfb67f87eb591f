# A job trained to its end, and could not be exported

**Found by** the check of other projects' bug reports: a Qwen2 model whose tokenizer's settings name `GPT2Tokenizer`, and leave out `add_prefix_space`.

**Cause.** The export tries the base's tokenizer class, and a class that failed to load raised, where one that encodes otherwise falls back on the general class. The trial before training missed that, since it wrote both forms into one folder. Beside a `config.json`, transformers goes by the family and ignores the class.

**Fix.** The trial and the export are one function, and each form has a folder of its own. A class that does not load is not named.

**Tests.** `tests/learning/test_export.py`: the class that loads only beside its family, and the trial.

**Cost.** The trial saves the tokenizer twice.

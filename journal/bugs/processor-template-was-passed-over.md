# A template in chat_template.json was passed over

**Found by** the independent check of reported problems with models. A model like Mistral Small was taught `User:` lines, with no rehearsal.

**Cause.** Only the processor of images reads that file. It was not downloaded or shared either.

**Fix.** It is downloaded, shared, and used if the tokenizer has no template. Only then does it enter the fingerprint. An earlier job's fingerprint lacks it, which tells the export to keep the plain template that the job was taught.

**Test.** `tests/learning/test_processor_template.py`.

**Cost.** A job on such a model should end before the upgrade: text that an upgraded office reads gets the model's own layout.

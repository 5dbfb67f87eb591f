# A template in chat_template.json was passed over

**Found by** the independent check of reported problems with models. A model like Mistral Small was taught `User:` lines, with no rehearsal.

**Cause.** Only the processor of images reads that file. It was not downloaded or shared either.

**Fix.** It is downloaded, shared, and used if the tokenizer has no template. Only then does it enter the fingerprint. An earlier job's fingerprint lacks it, which tells the export to keep the plain template that the job was taught.

**Test.** `tests/learning/test_processor_template.py`.

**What failed.** At first only the export heeded that, and the independent retest got gibberish from a job whose office had been upgraded. Now servers leave the file out of such a job's catalogue, and an office or a `run` with the whole model reads it through links that omit the file. A job that started from such an export changed the layout too, and forgot its answers. It now takes the export's fingerprint, and passes that on to its own.

**Cost.** Such a model is hashed once more at each start. A job that 0.3.0 submitted and upgraded servers gather rehearses in the model's own layout.

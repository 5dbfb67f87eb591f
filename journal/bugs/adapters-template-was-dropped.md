# A starting adapter's chat template was dropped

**How it showed.** An adapter from another trainer gave 12 of 12 answers in its own template. A job that started from it exported the plain template, and the export gave 0.

**Cause.** Only an adapter's config and weights were read. Nor was the file checked against the config, so an adapter that lacked a layer began with that layer at zero.

**Options.**
- Refuse any adapter whose template is not its base's. Most adapters of a base model have their own, so most would be refused.
- Send the adapter's text files to the offices. They may not have the adapter, so it needs a new kind of download, and the digests of begun jobs would change.
- Put the templates, the end-of-text token and the generation config in the job (chosen). They are a few KB, every node has the job, and a later change to the adapter's folder cannot reach it.

The key is set only if the export would differ without it, so a job that goes on from an ordinary export is the job that it was. Text is laid out from a folder of links, so no reader of text knows of adapters.
Servers rehearse in the base model's own template: they hold the model to the base's odds, which mean little in a layout that the base never saw. That was reasoned, not measured.

**Result.** The same export gives 12 of 12, in one run on pythia-14m.

**Left.** A template that omits the tokenizer's start token gets it, as a base model's does. An adapter with other tokens than its base's is refused, and not taken.

**Tests.** `tests/learning/test_start.py`.

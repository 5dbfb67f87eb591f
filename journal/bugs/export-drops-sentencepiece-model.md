# An export had no `tokenizer.model`, so llama.cpp read other tokens

**Found by** the independent test of the exported model, on tiny random models with a real SentencePiece tokenizer. A Mistral export converted with no error, and gave training's ids for none of 20 texts. Exports of Phi-3 and Gemma did not convert.

**Cause.** `save_pretrained` in `transformers` 5 no longer writes that file.

**Fix.** The export copies the base's. The Mistral export then gave the same ids for 20 of 20, and those of Phi-3 and Gemma 3 converted.

**Test.** `test_an_export_carries_its_bases_sentencepiece_model`. **Cost:** the file's size.

**The tokenizer's class.** The converter knows Phi-4's tokenizer by the class `GPT2Tokenizer`. Exports named the general class, since a model's own can amend `tokenizer.json`.
An export now names the base's class if it is a tokenizer of bytes with no start token, and `AutoTokenizer` builds the same pipeline from the written folder.
Always keeping the class would be wrong: for some families `transformers` overrules it by `config.json`, which an adapter's folder lacks.
Adapters of SmolLM2, Pythia and phi-1_5 keep their class, and those of granite-4.0-350m and distilgpt2 get the general one. All five gave training's ids for 98 texts, in versions 4.57.6 and 5.27.1.
A random Phi-3 with Granite's `GPT2Tokenizer` stood in for Phi-4. It converts, and llama.cpp build 9222 gave training's ids for 96 of 96 prompts.

**A limit.** `llama-server` puts a space after a SentencePiece model's special tokens. With Mistral v0.3's tokenizer and template, all 96 prompts had one token more than in training.
The tiny tuned Mistral got 6 of 10 answers there, and all in `transformers`. The effect on a real model's answers was not measured.

The documented command now turns that space off. With a SentencePiece tokenizer trained on court opinions, and a template of Mistral's form, `llama-server` then gave training's ids for 96 of 96 chats, and before for none.
The export cannot make that the default: the same setting takes the first space from a plain prompt, and those went from 96 of 96 to none. No test in CI runs llama.cpp.

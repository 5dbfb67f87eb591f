# An export had no `tokenizer.model`, so llama.cpp read other tokens

**Found by** the independent test of the exported model, on tiny random models with a real SentencePiece tokenizer. A Mistral export converted with no error, and gave training's ids for none of 20 texts. Exports of Phi-3 and Gemma did not convert.

**Cause.** `save_pretrained` in `transformers` 5 no longer writes that file.

**Fix.** The export copies the base's. The Mistral export then gave the same ids for 20 of 20, and those of Phi-3 and Gemma 3 converted.

**Test.** `test_an_export_carries_its_bases_sentencepiece_model`. **Cost:** the file's size.

**Open.** The converter knows Phi-4's tokenizer by the class `GPT2Tokenizer`. An export names the general class, since a model's own can amend `tokenizer.json` and so differ from training. Its test is expected to fail.
`llama-server` also puts a space after a SentencePiece model's start and end tokens. The tiny tuned Mistral got 6 of 10 answers there, and all in `transformers`. That is in llama.cpp, was not tried on a real model, and has no test.

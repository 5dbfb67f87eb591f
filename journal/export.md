# An export that behaves as it was trained

## The problem

Every test compared the export's logits, and they were right. Nobody had generated with it. A tuned
phi-1_5 wrote its end token and carried on. A model without a template learnt `User:` lines that its
export did not have. Offices and the export each loaded the tokenizer in their own way.

Now `learning/tokenizer.py` decides the ids, the template and the stop tokens, for both.

## The check

Each model was tuned by `splitlap run` with two offices, on pairs that ask for one short form. Its
adapter then answered ten unseen questions, by the code in `docs/models.md`, in at most 40 tokens.

| model, pairs | stopped | exactly right |
|---|---|---|
| phi-1_5, 160 | 10 | 10 |
| the same adapter, without the line that sets the generation config | 0 | 0 |
| SmolLM2-135M-Instruct, 160 | 10 | 6 |
| SmolLM2-135M with ChatML, 500 | 10 | 10 |

Stock transformers takes an adapter's generation config and dtype from the base model. It can be
made to read the adapter's folder only by putting a whole model there. So the export writes the
file, the documented code loads it, and a test runs that very code. A merged export needs neither line.

## Tokens that the head was never trained on

SmolLM2-135M has `<|im_end|>` in its vocabulary, but never saw it. Its row in the frozen head is a
near copy of some thirty others. We built both cures, and ran each once on the 500 pairs:

| | held-out loss | greedy: stopped, right | sampled: stopped, right |
|---|---|---|---|
| Keep ChatML, and stop at its end of turn (`LEAST_LEAD = 0`) | 0.232 | 10, 10 | 5, 0 |
| The plain template, with the end-of-text token (chosen) | 0.017 | 10, 10 | 10, 9 |

We expected the first to fail outright. It passes a greedy test, since the token can lead its twins
by a hair. Sampling picks a twin, and the answer runs into junk: `Falk, A. transistorsum.`

Training those rows was not built: the head is frozen on both sides, and the refresh depends on
that. Refusing the job would also refuse prose on every base model that ships such a template. A
job is refused only if the end-of-text token is itself untrained, which leaves nothing to stop at.

The first test that we tried was a row's distance from its nearest, as a share of a usual row's
distance from the mean. But a wider model can tell closer rows apart. The most that a token can lead
its twin by, in nats, does not depend on that, and a model that does give the token must pass it.

| row | share | most lead |
|---|---|---|
| ChatML's end of turn in SmolLM2-135M | 0.02 | 2.0 |
| in SmolLM2-360M | 0.07 | 8.2 |
| in SmolLM2-135M-Instruct | 0.20 | 20 |
| unused rows of phi-1_5, pythia-14m and pythia-160m | under 0.01 | 0.1, 0.0, 1.2 |
| the end-of-text token of those six | over 1 | 50 to 200 |

A token counts as untrained under 10 nats, and under a share of 0.1, which spares random models.
Both limits were set on these six models, and no other was tried.

## Whose ids

For SmolLM2, `AutoTokenizer` drops the step of `tokenizer.json` that cuts digits apart: 7 of 2,000
paragraphs of opinions differed. Now none do, for SmolLM2, phi-1_5 or pythia-14m, from an adapter's
folder or a whole model's.

The other way was to keep reading the file, and make the export's tokenizer read it too. That saves
3 s of imports. But anyone who takes the tokenizer from the base model would get other ids, and an
office imports transformers anyway. The cost of our choice is that a new release of transformers may
give other ids, and so another digest for a snapshot that is made again.

A template that leaves out a start token which the tokenizer adds gets it, in training and in the
export alike. Otherwise chats and prose would open differently. No model that we could run has such a
tokenizer, so this is tested on ids alone.

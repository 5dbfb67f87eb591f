# Images, soft-capped logits and experts

Gemma 2, Gemma 3 from 4B, Qwen3.5, Ministral 3 and Qwen3-MoE were refused. Everything below is on tiny random models.

## Soft-capped logits

With a cap the gradient is Σ p·s·W - s[label]·W[label], where s is the cap's slope. The label's term now depends on h, so
g + m(h') - m(h) is not exact, and m(h) - g is no row of the head, which the screen relies on. The first plan was to switch off both.

Instead the office leaves the slopes out. Then m(h) - g is still the label's row, its product with h' is the label's logit, and the
server has every slope without looking up a label. Gradients are within 1e-4 of autograd's with a cap of 1. The codec's noise now
also reaches the slope. On a random head of width 2,304 with a cap of 30, at the default bits:

| the logits' spread | error of tensor 3 | of the gradient | of the gradient, with no codec and no slopes |
|---|---|---|---|
| 2 | 9.8% | 9.8% | 4.8% |
| 4 | 9.9% | 10.1% | 14.5% |
| 8 | 9.8% | 10.9% | 47.1% |

The screen for surprise reads <g, h> as the loss less the entropy. That is false under a cap, so it is not used.

## Models that read images

`AutoModelForCausalLM` loads all of Gemma 3, only the text part of Qwen3.5, under other names, and refuses Ministral 3. So all are
loaded by `AutoModelForImageTextToText`, and a merged export keeps the other part. The adapter's targets are a pattern with the text part's
prefix, since the image layers have a `q_proj` too. Given to `AutoModelForCausalLM`, three of the six exports gave the same logits, and three an error.

## Experts

`transformers` joins each layer's experts into one tensor as it loads. Its own converters now do that for a layer at a time.
The start-up check's lazy reference failed on them: it would first write every converted layer to the disk in fp32. So for these models the reference
is the stock class with weights from the same converters, and only the tests compare with `from_pretrained`.
Experts stay in fp32, so a model of 30B needs about 120 GB a copy, by arithmetic.

## Short jobs

`splitlap run`, 2 offices, 250 micro-batches of 64 tokens, prose and chats, the default codec, one run each. All 250 were saved in each.

| | Gemma 2 (cap 1) | Gemma 3 | Qwen3.5 | Ministral 3 | Qwen3-MoE |
|---|---|---|---|---|---|
| held-out loss | 5.65 to 4.65 | 5.66 to 2.72 | 5.64 to 2.73 | 5.76 to 2.81 | 5.82 to 3.21 |
| the server's gradient in bf16, against fp32, at width 64 | 1.4% | 1.6% | 5.0% | 1.1% | 0.8% |
| in int8 | 2.5% | 2.7% | no kernel for its shapes | 1.9% | 1.5% |

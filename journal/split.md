# The split

Figures are from a shared 32-core AMD EPYC with torch 2.13, on text from the legal corpus.

## Cutting a model that knows nothing of the cut

The first study shortened `model.layers` and called the whole model on `inputs_embeds`. Reading the five
families' code showed that this is wrong for two of them: GPT-2 would add its position embeddings a second
time, and Qwen2 picks each layer's mask by its place in the list.

One wrapper for each family would repeat mask and rotary code that changes between releases of
`transformers`. Instead the model runs once with recorders in place of its layers. They note what each
layer is passed, and a block then calls the real layers with those arguments. There is no code for any
family, and no mask is built in a server's pass. Mistral, Qwen3 and Phi-3 passed without a change. The price
is that a model could differ in a way that the recorders miss, so the start-up check is numerical. It catches
Granite's scaled logits, which no rule of ours names.

The check uses the real embedding, head and first two layers. It takes 0.3 s for pythia-14m and 3 s for
phi-1_5 (19 s once, on an overloaded machine). The error of an exact split was between 3e-7 and 2e-5 on the
three pretrained models for which we printed it.

## LoRA: peft's format, our own forward pass

`peft` writes the adapter's config, merges it, scores it, and is the reference in the check and the tests.
The hot path uses a small module of ours, because a version is one flat vector and several versions have
live graphs at once. Pointing the modules at a new version takes 0.3 ms. `refresh-cost.md` has the pass rates.

## torch's attention gave wrong gradients

A new attention kernel of ours passed every test on random models, and then disagreed with the old path
by 47% on pythia-14m. We took the new kernel to be at fault. Against fp64, on 4 sequences, it was the other:

| relative error of the gradient, fp32 | client block | server block |
|---|---|---|
| stock `transformers`, SDPA (its default) | 0.62 | 0.44 |
| our blocks on SDPA | 0.79 | 0.56 |
| stock, eager attention | 0.0002 | 0.0007 |
| our kernel | 0.0003 | 0.0009 |
| **our blocks on SDPA, with the mean key subtracted** | under 0.0001 | under 0.0001 |

Subtracting one vector from every key changes no attention weight, so the cause is a large offset that a
row's scores share. The fused backward pass rebuilds the weights from the scores, and probably rounds them
differently. pythia-70m, whose scale 1/√64 is exact, was only 0.6% off. Eager attention would also cure it, but
holds every attention weight. Two lessons: a split that matches stock proves little unless stock is right, and a
baseline that trains pythia-14m needs `attn_implementation="eager"`.

## When bf16 is safe

Products in bf16 against all fp32, on 8 sequences of 128 tokens (2 for phi-1_5):

| model | change of loss | error of the server's gradient | worst layer on the probe |
|---|---|---|---|
| pythia-14m | +0.058 | 76% | 0.13 |
| pythia-70m | +0.055 | 127% | 0.29 |
| distilgpt2 | -0.0004 | 1.3% | 0.007 |
| SmolLM2-135M | -0.0005 | 7.1% | 0.007 |
| phi-1_5 | -0.0008 | 1.5% | 0.006 |

A client cannot measure the loss without the whole model. So each block runs 32 tokens through the layers up
to its own, one at a time in both precisions, and stays in fp32 if any differs by over 3%. That separates the
two groups by a factor of 19, and costs a phi-1_5 server 4-8 s on two cores. We did not measure whether
SmolLM2's 7% costs any gain. On a processor, attention stays in fp32 even then: under autocast a SmolLM2 pass
took 771 ms, 134 of them in attention.

## A client in 2 GiB

Peak resident memory of a phi-1_5 client block, with six tapes of 512 tokens:

| | fp32 | bf16 |
|---|---|---|
| first version | 2,054 MiB | 1,707 MiB |
| now | 1,779 MiB | 1,388 MiB |

Memory mapping was not as free as we assumed. Sampling every tensor for the fingerprint made 1.1 GiB
resident, and merely fetching every tensor's view made 220 MiB resident. The fingerprint now uses plain reads
(0.03 s), and a block fetches only its own tensors. The embedding stays mapped, so nodes on one machine share it.
A pythia-14m client block loads in 0.07 s of processor time.

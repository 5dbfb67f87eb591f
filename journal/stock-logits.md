# A base model gives the logits of stock transformers, or is refused

**The problem.** The start-up check cut the config down to two layers, and tensors were found by our own short list of names. So a tied weight under the head's name was called missing,
stored buffers were never read, and Gemma 4's cut config was called "not a causal language model". FP8 weights trained without their scales, to a loss of 18.

**The rule.** Names come from `transformers`' own renaming and tying rules. Every layer runs alone, with fresh arguments and trailing padding, and the logits must match an unsplit stock model that sees no padding.
Fresh arguments matter: layers that share keys pass them in a dictionary, which one process could keep and two machines cannot.

## Options

| the reference | outcome |
|---|---|
| The whole model in fp32 | Not built: 5.3 GiB of weights for phi-1_5, and 30 GiB at 8B. |
| The whole model in its stored 16 bits | Not built: the rounding would need a tolerance that hides faults. |
| fp32, with the layers above the second left on disk by `device_map` | Chosen. The same load then serves the check of gradients. |

## What logits alone do not show

- **FP8.** Stock `transformers` also ignores scales that the config does not name, so both sides would agree on noise. A weight stored in integers or under 16 bits is refused as quantised.
- **LongRoPE** changes its table only past the original length, which a short probe never reaches. A server does not know where padding starts, and generation itself changes table in mid-answer. So a longer `train.sequence_length` is refused.
- **An adapter to start from** that has tensors which the job does not train, as DoRA's has, is to be merged. Only a wrong shape blames the base model.

## Results

Relative error of the logits: pythia-14m 7e-5, pythia-70m 1e-5, and at most 3e-6 for pythia-160m, distilgpt2, SmolLM2-135M-Instruct, granite-4.0-350m and phi-1_5. So they get a tolerance of 0.2%, a tenth of the gradients'.
Of 97 families built with tiny random weights, 0.2.0 accepts 44. The same 44 pass now, and EXAONE, whose tensors are renamed as they load. None ends in a traceback.

phi-1_5 on 2 cores of a busy machine, three alternating runs:

| | 0.2.0 | now |
|---|---|---|
| The check, s | 3.0, 3.2, 3.9 | 8.0, 7.4, 10.1 |
| All of `init`, s | 11.7, 10.7, 11.0 | 16.1, 15.9, 14.1 |
| Peak private memory, MiB | 1,872, 1,854, 1,871 | 2,591, 1,872, 2,240 |
| With the file's mapped pages, which the kernel can drop | 2,651, 2,732, 2,748 | 4,931, 5,086, 5,143 |

A first, colder run of the check took 11.1 s. The added time goes to widening and multiplying every weight, once on each side. A job pays it once, and offices never do.

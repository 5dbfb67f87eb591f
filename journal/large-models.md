# An 8B model on a server of 24 GiB

## The problem

Training an 8B model had been tried only as far as loading it. A merged export and `compare`'s scorer loaded the stock model in fp32, which is 30 GiB.

## What was run

Llama 3's 8B shape with random weights in bf16, at defaults but for a limit of 150 s, on a busy Zen 5 virtual machine. One server had three cores, and two offices shared a fourth. Each row is one run.

| | peak RSS, GiB | |
|---|---|---|
| The server | 15.5 | 18 trips of 512 tokens, six checkpoints and a clean audit |
| An office | 2.8 | |
| `run` itself, which checks the model | 21.8 | We did not see how much of that was mapped files |
| The scorer, on 128 tokens | 19.9 | 4.6 was not mapped files |
| A merged export | 22.0 | 65 s. Each shard was emptied once the next was written, for want of disk, so the result was not loaded |

A trip took 9.8 s at a batch of 1, against 5.7 s for its int8 products alone. No limit on memory was enforced.

## Options

- Scoring in bf16 would fit, but the scorer is the reference for our own rounding.
- accelerate's offloading moves weights in and out of the modules, so passes could not run side by side.
- **The layers' matrices stay mapped as they are stored, and each is widened as it is used** (`large_models.py`). An export merges and saves 2 GiB of whole layers at a time.

Models up to 8 GiB in fp32 still go through transformers' and peft's own code, which the tests hold the new path to.

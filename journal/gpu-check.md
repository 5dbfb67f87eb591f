# One command to check a GPU

**Nothing here ran on a GPU.** An H200 was asked for once, with everything ready, and none was free.

## The problem

`--device cuda` has never served a job. The one time that a GPU was had, 40 of 49 tests stopped at a missing package.
So the next chance must need no network and no repair.

## The command

`python -m benchmarks.gpu` runs tests, and then an audited job of phi-1_5's shape.

- Tests of their own for CUDA covered no chats, shifts or faulty offices. Copies would drift, so `pytest --device` moves the existing tests' servers.
- The `gpu-*` arms of `full-size` need a corpus, and their offices send unscreened noise. They time a GPU, but cannot show a wrong gradient. The new job has six real offices, and must learn.

It was tried with `--device cpu --small` on two cores, in a network namespace with only loopback. The environment had Python 3.12, torch 2.11.0 for CUDA 13,
and only packages that the GPU machine's image lists, at its versions where those were known. Another 39 MB of wheels went on top, with our `transformers` and `peft`.

| try | result |
|---|---|
| From reading | Every test would have stopped at `import selenium` in `conftest.py`. The browser's fixture now imports it |
| First | 73 tests and the job failed: `transformers` 5.27 needs `kernels`, which needs `tomlkit` |
| Second | 91 passed in 273 s. The 13 that need a GPU were skipped, and passed with `cpu` written for `cuda`. A job of 10 s saved 147 trips with a clean audit, and its loss went from 3.159 to 2.961 |

The readers of PDF and Word files were left out, which saves 14 MB. The job was not run at phi-1_5's full shape.

## What reading found

The worker, blocks, screening, checksums, replica, turns, optimizers and codec showed no tensor on the wrong device.

But a GPU's head rounded its logits to bf16. `Head.nearest` finds a row with logits near 10,000 and more, where bf16's steps are 64 and more.
It then blends rows that screening must tell apart, and an honest office's answer is declined as a misfit. The tests' random heads have no near rows and no large logits, so they were unlikely to show it.

These figures are from the GPU's function run on a processor. The first two rows are the made-up heads of `test_gpu_head.py`, and the others are on 256 tokens of the licence.

| | logits in bf16 | in fp32 | an office's integers |
|---|---|---|---|
| Honest tokens refused, of 320: rows three times the usual length, with a twin 0.2 or 0.3 rows away | 15 | 0 | 0 |
| A gradient's error at logits of 10, 20, 40 and 80 | 0.9, 1.9, 3.8, 6.8% | 0.3, 0.4, 0.5, 0.9% | under 1.2% |
| Error of m(h) over the gradient's length, phi-1_5 | 1.4% | 0.5% | 1.1% |
| The same, SmolLM2-135M-Instruct | 1.3% | 0.7% | 0.8% |

We expected refusals on those two real models too, and saw none.

| option | |
|---|---|
| Widen blocks of the bf16 rows, and take that product in fp32 | Chosen, since it can be tested without a GPU. It moves 107 GFLOP a sweep of phi-1_5's trip off the bf16 units. The time is not measured |
| `torch.mm` with `out_dtype=torch.float32` | It should cost nothing, and its arithmetic gave 0.5% and 0.7% on the real models. It is a CUDA operation, so try it first on a GPU |
| The whole head in fp32 | Twice the memory, and the second product is slow too |

## A mock of CUDA

Lent passes, anchors and predicted uploads came after that reading. `tests/mock_gpu` marks a tensor as being on a GPU, computes on the processor,
and refuses what torch refuses between devices. It runs in every node's process, so whole jobs can use it.

It found no tensor on the wrong device. It passed the 13 tests of `test_system_cuda.py`, nine system tests of loans, own cuts, rogues, shifts,
predicted uploads, long chats and lags, and 70 of blocks, workers and `evaluate`. It cannot run mixtures of experts, which ask for the GPU's properties.
It shows nothing of streams, memory or CUDA's own rounding. The whole jobs take nine minutes of one core, so they are not in the usual suite.

Its first version put lockstep 25% off unsplit training. We blamed the test's window, wrongly. The fault was the mock's: its wrapped factories
escaped `with torch.device()`, and the reference's result changed even on the processor.

## On a real GPU

Release 0.3.0 ran the check on one H200, with Python 3.12 and torch 2.11. Of 144 tests, 142 passed. The other two download a model, which that machine could not.
The job of phi-1_5's shape saved 291 trips with a clean audit, and its loss fell from 3.184 to 1.803. It ran beside the tests, so it gives no figure for speed. `evaluate --device cuda` was not tried.

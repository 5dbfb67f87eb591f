# Full size: phi-1_5 at 512 tokens

## The problem

The other scenarios use small models. A 1.3B model has to fit an office's 2 GiB, train, and export, and
overlap should pay at that size only if the servers have GPUs.

**There is no GPU figure, and the CUDA path has never run on a GPU.** We could not get one. So the 4x over
lockstep and the 10x over textbook are unmeasured at this size, and `PASS_VALUES["cuda"]`, which gives phi-1_5
passes of 8 micro-batches, is a guess.

## On processors: it trains and exports

`splitlap run` with the real microsoft/phi-1_5, two real clients with 20 court opinions each, one server on
8 cores, the default links under the stream shaper, and `OMP_WAIT_POLICY=PASSIVE`:

```toml
[model]
name = "microsoft/phi-1_5"
[train]
sequence_length = 512
max_tokens = 12_000
held_out_batches = 2
[local]
data = "text.jsonl"
servers = 1
server_cores = 8
clients = 2
skew = 0
```

| | an early commit, `server.memory_mib` 512 | 8aeda18, the default of 4096 |
|---|---|---|
| versions, saved tokens | 14, 14,336 | 12, 12,288 |
| held-out loss, on 4 micro-batches | 2.953 to 2.824 | 2.953 to 2.825 |
| largest client's peak RSS (`VmHWM`; target 2,048 MiB) | 1,344 MiB | 1,317 MiB |
| server's peak RSS | 5,254 MiB | 8,004 MiB |
| most held of the budget | 34 MiB | 2,158 MiB |
| graphs kept at once | none | up to 2 |
| tokens a second, on crowded cores | 32 | 96 |

The speeds say nothing about the budget: other jobs had most of those cores, and more of them in the first run.

The first run passed `splitlap audit`. Its export loads with stock `AutoPeftModelForCausalLM` in fp32, and on the
first 512 tokens of four opinions that no client had, the loss fell from 3.359, 2.856, 3.013 and 3.053 to 3.232,
2.749, 2.862 and 2.886.

A server is 2,874 MiB once loaded in bf16, and one graph is 1,070 MiB. The budget covers only kept graphs, and not
the one that a running pass builds. Under 512 MiB no graph could be kept, yet every forward pass built one and threw
it away. A worker now remembers a graph's size, and the default budget is larger.

## A server's passes

`python -m benchmarks.paced_passes microsoft/phi-1_5 cpu`, with 8 threads in bf16 on AMD EPYC cores. Seconds for one
micro-batch from payloads in to payloads out, as the median (least) of five.

| | load average 30, at 8aeda18 | load average 44-78, earlier |
|---|---|---|
| forward | 2.14 (1.92) | 5.35 (2.19) |
| m(ĥ) | 0.19 (0.15) | 0.63 (0.22) |
| second forward, refresh and backward | 5.26 (4.46) | 10.98 (4.77) |
| second forward and backward | 4.70 (4.54) | 8.48 (4.38) |
| forward that keeps its graph | 2.08 (1.80) | 2.46 (1.73) |
| backward from that graph | 2.86 (2.49) | 3.37 (2.61) |
| **a trip with refresh** | **7.6** | 17.0 |
| without, running the forward pass again | 6.8 | 13.8 |
| without, from a kept graph | 4.9 | 5.8 |

Neither column is a quiet machine: the 8 threads got 3.4 cores on average in the first, and 1.5 in the second.
Read the ratios, and take the seconds as upper bounds. A refreshed trip costs about 1.5 times one from a kept
graph, and most of the difference is the second forward pass, not the head.

On eight quiet cores, later: forward 1.14 s, m(ĥ) 0.13, refreshed backward 2.88, plain backward 2.72, and backward from
a kept graph 1.48. So a trip takes 4.15 s with refresh, 3.86 without, and 2.60 from a kept graph. The benchmarks page
projects from these.

A first attempt left OpenMP's default of spinning on. On those crowded cores it took about 50 s a forward pass, and
we ended it at version 0. A full-size server needs cores of its own.

## A projection for a billion tokens

That is 1.95 million micro-batches. Neither row is a measured run.

| bound | from | days |
|---|---|---|
| 16 such CPU servers | 7.6 s a trip, with 3.4 cores each | 10.7 |
| the largest of 400 offices, on 20 Mbit/s | 5.8% of the text at skew 0.7, 1.05 MB up a trip, 19.3 Mbit/s of goodput | 0.57 |

That assumed a refresh for every trip, on crowded cores. A busy server in fact finishes nearly all from their graphs, in
2.6 s on 8 idle cores, which makes 3.7 days (`refresh-cost.md`).

For the link to be the bound, each of 16 servers must do 2.5 micro-batches a second, 19 times what was measured here.

## What is ready for a GPU

```sh
pytest -k cuda
python -m benchmarks.paced_passes microsoft/phi-1_5 cuda
python -m benchmarks full-size --corpus CORPUS --out DIR --set model.name=random --only 'gpu-*'
```

`tests/system/test_system_cuda.py` compares a GPU server's refreshed gradients with autograd's in fp32 and bf16, swaps
payloads between a GPU and a processor, compares two servers with unsplit training, and resumes and exports. Its 28
cases pass with every `cuda` changed to `cpu`, which checks the tests and not the GPU. A forward and an unrefreshed
backward pass on torch's `meta` device left no layer's tensor on the processor, in any of the five families.

The `gpu-*` arms use `benchmarks/paced.py`, since 25 real clients need about 100 cores to take 0.3 s each. The server,
links, TLS, protocol, codec, client optimizer and checkpoints are real. The client's block returns fixed noise, and
each step sleeps for the rest of its share of 0.3 s. The traces of a trial on crowded cores showed 0.31 s.

Look first at the server's event loop. With the passes replaced by sleeps, it used 53% of a crowded core at about 50
micro-batches a second, and 25 clients can offer up to 83. A GPU's kernels are launched from Python, and must share
the interpreter with that loop. Recording the passes as CUDA graphs is the first cure to try, and 259b715 has an untested version.

## The whole scenario on processors

At 19f6fd3, with the real weights, two servers of 8 cores and four offices of 4. One run each, in tokens a second:

| | measured | capacity | share |
|---|---|---|---|
| The default: kept graphs, four trips a version | 528 | 979 | 54% |
| Lockstep | 527 | 979 | |
| No graphs: every trip a draft, refreshed | 548 | 594 | 92% |
| Kept graphs, 50 trips a version | 782 | 979 | 80% |

The target of 85% is missed. A graph ends with its version, so each version of 3.9 s waits once for an office's answer and once for 54 MB of gradients to be
summed, and has only 2.1 s of passes. Drafts hide both waits but cost 1.65 times as much a trip, so at this batch the two designs are level. Turning graphs off would
meet the target by lowering the ceiling, and would lose 30% at the main job's batch. So the default stays.

## Everything but the GPU

Eleven more tries to get a GPU, over two and a half hours, failed. So we ran the `gpu-*` arms with an edited server, whose passes slept for 12 ms and 9 ms more for each
micro-batch, and whose step slept too. That is a guess at a GPU, and no figure for one. It shows what the rest of the system allows. One run each:

| | micro-batches/s |
|---|---|
| The ceiling that the offices' 0.3 s and their uploads set | 76 |
| Overlapped, over all 60 s | 62 (82%) |
| once the pipeline was full | 67 (88%) |
| Lockstep, with shorter sleeps and the codec on the processor | 9 |

The server's loop took a third of a core. With the codec on the processor, the passes' thread was full at 37 a second.

The processor's timings above predate `cpu-passes.md`.

Eleven more tries for a GPU, over two and a half hours, failed too. `kept-graphs.md` has the later work on processors.

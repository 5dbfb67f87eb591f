# The client's step size under delay

## The problem

Refresh makes the server's gradient current, but a client's gradient is still that of the weights it had
a window ago. The first rule divided the rate by the delay. Overlap must keep 98% of lockstep's gain,
and that rule kept only just that.

All figures are from `benchmarks/studies/trade_offs.py` (`--client-scale`), with the settings given in
`codec.md`. Every client makes one trip a version, so uneven shares are not covered.

## Lockstep's best rate

| rate | 2.5e-4 | 3.5e-4 | 5e-4 | 7e-4 | 1e-3 | 2e-3 |
|---|---|---|---|---|---|---|
| pythia-14m, fp32 wire | 0.253 | | **0.259** | | 0.246 | 0.203 |
| pythia-14m, 4/4/4/4 | | 0.255 | **0.256** | 0.251 | | |
| SmolLM2-135M, fp32 wire | | | | | **0.175** | 0.169 |

Doubling or quadrupling only the clients' rate gave lockstep nothing more.

## What a larger step gains

pythia, delay 5, 4/4/4/4 in both modes, six seeds. Lockstep gains 0.2554 nats.

| clients' rate | gain kept | with no momentum |
|---|---|---|
| 0.2, or 1 / delay (fd40b83) | 98.3% | |
| 0.5, near 1 / √delay (29b23c4) | 99.4% | 99.3% |
| **0.8, or 4 / delay** | **100.0%** | 99.4% |

A frozen client block kept 96% on an fp32 wire. SmolLM2 at delay 10 kept 99.8% or more at every scale from
0 to 1, and 100.0% with the rule and bits as shipped: there the server's gain hides the client's.

## What it risks

Sixteen noisy clients hid the risk too: they were stable at the full rate. One client with 16 sequences a
micro-batch is not. pythia, 400 versions, one seed, gain in nats at the end:

| rate (lockstep's gain) | delay | client's rate × delay: 2e-3 to 2.5e-3 | 4e-3 to 5e-3 | 8e-3 to 1e-2 |
|---|---|---|---|---|
| 5e-4 (0.224) | 5 | 0.233, 0.225 | | |
| | 10 | 0.231 | 0.099 | |
| | 30 | 0.230 | | |
| 1e-3 (0.221) | 5 | 0.217 | 0.203, but 0.026 half way | |
| | 10 | 0.221 | 0.212, but 0.163 half way | |
| | 30 | 0.218 | 0.218 | |
| 2e-3 (0.161) | 5 | 0.171 | 0.159, but -0.081 half way | -0.102 |
| | 10 | 0.172 | 0.156, but 0.074 half way | 0.079 |
| | 30 | | 0.179 | -0.489 |

Stability follows rate × delay, the distance that a weight can move while a gradient is in flight. So a
square root is the wrong shape: it must fail at some delay. The rule bounds that distance to four full
steps, and to 2.5e-3. The absolute bound was measured only on LoRA of rank 16. It can only lower the step.

We expected less momentum to help, since momentum is more delay. It softened some divergences and
helped SmolLM2's client block alone (below), but gained nothing with the server training.

## The miss: only the client block training

With the server frozen, at delay 10 and rate 1e-3, no rule came near 98% of lockstep at the same rate:

| clients' rate | SmolLM2 (0.069 nats) | with no momentum | pythia, 400 versions (0.117 nats) |
|---|---|---|---|
| 0.1 | 31% | | |
| **0.25, the rule** | 64% | 69% | |
| 0.3 | 69% | | 84% |
| 0.5 | 68% | 85% | |
| 1 | 74% | 88% | diverges |
| 2 | diverges | diverges | diverges |

These are two or three seeds. A short run of the client block alone gains more with every increase of the
rate (lockstep gains 0.078 at twice the rate), and delay caps the rate. Nothing refreshes the client's
own staleness, since that needs a new tensor 1. At the default rate, small micro-batches now take a longer step
without momentum, which closes this gap: see `staleness.md`.

## The other corrections

SmolLM2, delay 10, one seed, share of lockstep's gain: `precondition` 50%, 71% and 67% at rates 2.5e-4,
5e-4 and 1e-3; `none` 42% at 2.5e-4, and it diverges at 1e-3.

## The default rate for whole layers

The first release used LoRA's 5e-4 for `adapter = "full"` too, and a user's first try diverged. pythia-14m, 5 offices,
80,000 tokens, one seed, held-out loss from 4.151:

| rate | **2e-5** | 5e-5 | 1e-4 | 5e-4 |
|---|---|---|---|---|
| lockstep | **3.982** | 4.026 | 4.126 | diverges |
| overlapped | **3.982** | 4.017 | 4.121 | diverges |

Nothing lower was tried, and no other model was swept. pythia-70m trains at 2e-5.

# A rate that a user chose for Adam

## The problem

A user's own batch and rate should keep 90% of what plain training gains with them. A small random model at a batch of 16,384 tokens kept under half. We blamed SOAP's damping, and were mostly wrong:
at 2e-3 and 4,096 tokens it cost 7%, while at 2e-4 nine tenths were lost at either batch.

The cause is the meaning of the rate. Far from the optimum a gradient is steady and has few directions. Adam moves every weight by the rate, all the same way. SOAP turns the gradient into those few coordinates, and moves each by the rate.
The derived rate is high enough to hide that, but users bring 1e-4 to 5e-4 from `peft`.

Figures are gains in nats from `benchmarks/studies/learning_rule.py` on the opinions, at rank 16, with one seed and no codec. *Plain* is pooled Adam at a constant rate, with clipping and no warm-up. It is the product's Adam, not `peft`'s trainer.
*Random* is the built-in model of 4 layers and width 128.

## Options

57 versions of 4,096 tokens, at 2e-4.

| | random | pythia-14m |
|---|---|---|
| Plain | 3.36 | 0.153 |
| Release 0.2 | 0.40 | 0.125 |
| A constant schedule alone | 0.76 | 0.142 |
| A boost of 10 alone: the variance is taken about the momentum | 2.86 | 0.133 |
| A boost of 32 alone | 3.25 | |
| **Both** | 3.67 | 0.149 |
| Adam whenever the rate is set; and with no warm-up | 3.19; 3.24 | 0.144; 0.146 |

Adam would be simpler, but at 5e-5 it kept only 71% on the random model, and it gives up SOAP where a set rate suits that.

The boost did no harm at derived rates either (0.187 against 0.185, and 1.014 against 1.012). It is still a derived key, and 1 there: it has not been scored with chats, a lag or a large model, and a job that has begun must keep its meaning.
It is a factor and not a second rate, so that lowering the rate after a divergence shortens every step.

**The boost was first the bare shortfall from the derived rate.** A narrower model, of two layers and width 64, then kept 75% at 15, against 3% at 1 and 98% at 32. So from 4 on it is doubled, which moved no figure below by more than 0.006.

## As derived

| model | tokens a version | versions | rate | plain | release 0.2 | now |
|---|---|---|---|---|---|---|
| random | 16,384 | 57 | 2e-4 | 3.37 | 9% | 111% |
| | 4,096 | 57 | 5e-5 | 1.47 | | 126% |
| | 4,096 | 57 | 5e-4 | 3.67 | 32% | 104% |
| | 4,096 | 57 | 1e-3 | 3.78 | 66% | 100% |
| | 1,024 | 128 | 2e-4 | 3.67 | 40% | 103% |
| pythia-14m | 16,384 | 57 | 5e-4 | 0.217 | 75% | 98% |
| | 4,096 | 57 | 5e-5 | 0.113 | | 92% |
| | 4,096 | 57 | 2e-4 | 0.153 | 81% | 97% |
| | 4,096 | 57 | 1e-3 | 0.163 | 104% | 106% |
| | 1,024 | 512 | 2e-4 | 0.210 | 97% | 102% |
| | 256 | 256 | 1e-4 | 0.126 | 94% | 101% |

## Where it can still fall short

A single layer that must only shift all its outputs is Adam's best case. Before the doubling it kept 62% at 5e-4, and it was not run again. A deep cut keeps its decay, and was not scored with a set rate. Nor was any model wider than 128.

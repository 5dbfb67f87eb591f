# A recipe that has been scored for a long job

## The problem

Nothing over 4M tokens had been scored, so the batch was capped at 16,384 tokens. On 16 servers that is two trips a server, and more servers could not pay. Larger batches had looked costly, but SOAP's damping
grew with the batch, so the two were confounded.

Figures are gains in nats, of one seed each, from `benchmarks/studies/learning_rule.py` on the text of the `long` scenario: 32M tokens of opinions, manuals and dictionaries, at 100 offices with one layer each.
The shared block is 1 to 2 versions late. There is no codec, sequences have 128 tokens, and the head has 4,096 rows. A script set each constant, with passes of 1,024 tokens; the scenario was written from it.
Most of this text's gain comes at once, so a point of it is worth far more tokens than on the opinions: fifteen times the tokens gain only a fifth more.

## Each change by itself

A batch of 16,384 tokens.

| | pythia-14m, rank 64, 2M tokens | pythia-70m, rank 16, 0.8M |
|---|---|---|
| Release 0.2: damped as for 16,384 tokens | 0.961 | 0.796 |
| Damped as for 4,096 | 1.001 | 0.852 |
| **And 1.41 times the rate** | 1.012 | 0.868 |
| And Nesterov's momentum of 0.8 | 1.011 | |
| Or the [variance about the momentum](own-rates.md) | 1.014 | |
| Or rank 16, at its own rate | 0.879 | |
| Or the derived batch of 5,888, at its own rate | 1.034 | |

With 512 tokens a sequence and 8,192 rows, the release gained 0.631. At twice its rate, damping as for 4,096, 1,024 and 256 tokens gave 0.681, 0.678 and 0.665. None at all gave 0.659 at its own rate.
Less damping of the shared block changed nothing (0.680 against 0.678). So 4,096 is near the top, and the safer side of it.

The rate now grows with the fourth root of the batch above 4,096 tokens. No derived job under a million tokens has such a batch, so those are exactly as they were. [It now only makes up for a job's length](bugs/large-batch-doubled-a-short-jobs-rate.md).

## 30M tokens

pythia-14m at rank 64. Each run took 70 minutes of a core.

| recipe | tokens a version | versions | rate | after a tenth | after half | at the end |
|---|---|---|---|---|---|---|
| Release 0.2 | 16,384 | 1,832 | 8.7e-4 | 1.011 | 1.177 | 1.224 |
| **Derived now** | 22,016 | 1,363 | 1.5e-3 | 1.019 | 1.183 | **1.249** |
| With three times that batch | 65,536 | 458 | 2.8e-3 | 0.982 | 1.167 | 1.234 |

Four times the release's batch now learns more than the release did. The cap is therefore 65,536 tokens, which the root rule reaches only at 270M tokens. A billion tokens get 128 trips a version and a rate of 1.2e-3.
The batch still does not grow for the servers' sake: three times the root rule's cost 2.2% at 2M tokens and 1.2% at 30M.

## Ages

Every pass of the servers ran on weights that many versions old. pythia-14m, 128 versions of 16,384 tokens.

| | no lag | lag 1 | and predicted | lag 2, predicted |
|---|---|---|---|---|
| The release's damping, at 2.1e-3 | 0.961 | 0.947 | | |
| Today's, at 3e-3 | 1.012 | 0.975 | 0.980 | |
| Today's, at 1.2e-3 | 0.974 | | | 0.925 |
| The same at rank 16, over 569 versions of 9,216 tokens | 0.955 | | 0.951 | 0.946 |

Less damping and a higher rate make a lag dearer, though lag 1 still beats the release with none. The price falls as the job grows: lag 2 cost 5% over 128 versions, and 1% over 569.

## What is not settled

- **A billion tokens on a 1.3B model is an extrapolation,** from a model a hundredth of its size and a thirtieth of the tokens. Its rate is three times the release's. [Short runs on phi-1_5](recipe-on-phi.md) bore that, but not the lag.
- **The rank of a wide model stays 16.** On pythia-14m that keeps only 87% of rank 64's gain, and a billion tokens probably want more too. But rank 64 quadruples every exchange and merge, and no wide model was scored for long enough to price that.
- Deep cuts and chats were not scored at the higher rates, and no lag was scored over 30M tokens.

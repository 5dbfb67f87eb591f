# What the fixes since 0.3.0 cost in speed

`python -m benchmarks fleet --only async --set train.max_seconds=30`: 400 offices, 16 servers and a tiny model, on an idle machine of 32 cores. The two commits ran in turn. Every audit was clean.

| commit | tokens a second | held-out loss at the end | largest server, MiB |
|---|---|---|---|
| 831fdddf | 39,933; 38,241; 43,141 | 2.659; 2.641; 2.644 | 494; 490; 489 |
| e6e6527b | 38,824; 37,020; 41,266 | 2.653; 2.642; 2.649 | 497; 497; 490 |
| 831fdddf, on another machine | 41,110; 41,134; 44,819 | 2.650; 2.640; 2.624 | 489; 491; 485 |
| 5cdf82f5, beside it | 41,657; 37,995; 33,700 | 2.648; 2.670; 2.673 | 495; 490; 494 |
| 831fdddf, on a third | 41,416; 46,515; 45,232 | 2.640; 2.626; 2.626 | 496; 490; 485 |
| 4c3124a4, beside it | 44,270; 41,980; 41,694 | 2.645; 2.635; 2.639 | 494; 489; 492 |
| 831fdddf, on a fourth | 40,088; 41,686; 44,499 | 2.655; 2.640; 2.631 | 483; 491; 489 |
| 80a7a8dc, beside it | 43,085; 44,193; 42,306 | 2.623; 2.631; 2.630 | 492; 491; 497 |

At e6e6527b the median is 3% lower. That is within the release's range, but each of the three pairs is 3 to 4% lower.

At 5cdf82f5 it is 8% lower, below the release's range, and the worst pair is 25% lower. Versions there also wait for slow trips, which is the likely cause, but that was not timed alone.

At 4c3124a4, versions no longer wait for a quick office after one late gradient, and the median is still 7% lower. So that guess is unproven. The pairs are 7% higher, 10% lower and 8% lower, with no run to warm up.

At 80a7a8dc the median is 3% higher, within the release's range. Nothing was done for speed in between, so the machines' noise is about as large as these differences.

No office is away in this job, and A does not learn, so it shows neither rule's cost.

## `links`

`python -m benchmarks links --only async --set train.max_tokens=400000`, in turn on one such machine. The figures are seed 1's, and its audits were clean.

| commit | tokens a second | held-out loss at the end | dropped as stale, of 3,126 |
|---|---|---|---|
| 831fdddf | 10,428; 10,667; 10,782 | 4.086; 4.084; 4.086 | 0; 0; 0 |
| 4c578de8 | 10,445; 10,433; 11,206 | 4.085; 4.090; 4.084 | 0; 9; 3 |
| 831fdddf, on another machine | 10,832; 10,954; 11,165 | 4.071; 4.074; 4.072 | 5; 0; 0 |
| 6bb49d30, beside it | 9,981; 10,573; 10,600 | 4.072; 4.075; 4.073 | 5; 0; 0 |

At 4c578de8 the median is 2% lower, within the release's range. All three seeds together took 220 s against 221.

At 6bb49d30 it is 3% lower, below the release's range, and the pairs are 8, 3 and 5% lower.

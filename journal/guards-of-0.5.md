# The guards of 0.5.0

A gain in the main job may not break the small scenarios. They were timed against release 0.4.0, alternately, three times each, on 32 virtual cores with AVX2 only. Every audit was clean. Both sides were shortened alike.

| | daea5802 | 0.4.0 beside it | f9fac155 | 0.4.0 beside it |
|---|---|---|---|---|
| `links`: tokens | 500,000 | | 150,000 | |
| tokens a second | 10,577, 11,393, 12,298 | 9,863, 10,121, 10,190 | 9,733, 9,966, 8,523 | 7,478, 8,710, 8,359 |
| fall in held-out loss | 0.282, 0.289, 0.279 | 0.301, 0.304, 0.308 | 0.191, 0.190, 0.196 | 0.201, 0.201, 0.199 |
| `fleet`: seconds | 30 | | 20 | |
| tokens a second | 30,023, 32,698, 39,331 | 33,370, 33,733, 36,240 | 33,270, 40,208, 37,172 | 37,214, 40,379, 29,200 |
| slowest 1% of trips, in seconds | 14.8, 15.1, 11.2 | 3.9, 4.0, 4.2 | 13.1, 7.7, 10.1 | 3.8, 4.5, 4.4 |
| stale drops | 170, 283, 178 | 0, 1, 1 | 210, 57, 104 | 6, 1, 3 |

## Two regressions that remain

**`links` gains 5 to 7% less from the same tokens.** The frozen layer and the merges' cover are the likely cause, as in `uneven`. They were not tried apart here.

**`fleet`'s trips are slower.** Our first guess was a new rule of admission, but those only lower its bound. An office now runs two of the tiny model's four layers, where it ran one, and 400 offices share 16 cores. With `model.client_layers=1`, one run at 689a7876 made 42,400 tokens a second, with a slowest 1% of 4.4 s and 10 drops. That cut cannot hold absent offices, so it is not the default.
A server admits trips by Little's law, from the time that they spend at the offices. If they queue there for shared cores, more trips lengthen that time, and it admits more. `slow-shard`'s clean arm has the same offices under a small budget, and made 40,972 tokens a second with a slowest 1% of 1.8 s. So admitting less would probably mend it. No rule for that was tried.

## Upgrades

The tests ran old releases from their source, under today's version number, so no two releases had met on the wire as themselves. `python -m benchmarks.upgrades` installs each from its own wheel, and follows the guides. It found no fault in the product. With three offices the waves took seven minutes, since an office asks once a minute, and a server answers from its last reading.

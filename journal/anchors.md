# Anchors after a frozen first layer

## The problem

An anchor was tensor 1 of an old trip, run inside a step. That had four faults.

| fault | how it showed in release 0.4.0 |
|---|---|
| Anchors broke *fresh* | With three of nine offices off, over 97% of their gradients came from a client block over K = 10 merges old, and the oldest 215. No line logged them, so `audit` saw nothing. |
| They had no gradient in the offices' layers | So [those were slowed](offices-layers-in-absences.md), to a 64th at worst, and to 0.6 where all text was alike. |
| The tier waited for their passes | Each departure made targets and probed every idle office within one step: 1.5 passes a trip, and 53 s with no trip at the real size. |
| Training waited for lost anchors | After all offices paused on a tight budget, the job stood for about a minute. |

## The design

| choice | why, and what was set aside |
|---|---|
| **The first layer is frozen, and an anchor is its output.** | It never ages, and the server can run every layer that learns above it. Embedding rows would need no frozen layer, but are the text. Renewing anchors within K cannot hold an office that is off. |
| **Offices run two layers.** | Each side must have weights that learn. The frozen layer is in no contribution and no news, so a merge is as large as it was. |
| **The server asks for anchors as the office teaches.** | Tensor 1 now comes from above that layer, so no trip can serve. An office may go with no warning, so they cannot wait for its leaving. Each chat costs one more tensor to upload, and prose 24 in all. Outdated anchors, renewals and the stop before an office's closing time all went. |
| **All chats, and 24 passages of prose.** | In a study in one process, 24 micro-batches of chats gave a shift 67 to 88% of its answers, and all gave 96 to 100%. That was not repeated here. |
| **An anchor is a pass that its version waits for.** | It starts when the weights are there, beside the trips, and joins through `is_fresh` within the job's lag. If versions did not wait, a small crew's quick steps would outrun it. |
| **Targets come from one kept version of the weights,** that of the last time an office fell idle. | So they can be made later, between trips. A version for each office would grow with their number. An office whose targets are not yet made when the next one leaves gets the rest from later weights. |
| **A third of the passes look at each office in turn,** with a tenth of the weight. | They replace the probes, within the same number of passes. The leader shares the weight among servers by their drift, which took an exchange in each step. |
| **Nothing waits for lost anchors.** | Answers are checked and taught again. Prose is not: see the costs. |

With `client_layers = 1`, and in a job that 0.4.0 began, an anchor is still tensor 1. It is asked only of an idle office, and dropped after K merges.
Taking them from trips there would hold an absent office for those few merges, but the office's own counter would have moved on, so that was left out.

## What it gains

Real servers and light offices on a tiny model, one run each.

| case | 0.4.0 | now |
|---|---|---|
| One layer that learns, three of nine offices off: anchors over K | over 97% | none, since none is held |
| Two of six offices off, all text alike: the offices' layers' share of the rate | 0.6 | 1 |
| 240 of 400 offices off, and one more every 12 s: anchors' passes a trip | 1.5 | 0.24 |
| The longest pause as those 240 go off | | 1.7 s |
| 64 offices pause for 20 s on a tight budget: the longest pause after | | 1.6 s |
| Simulated, 10 of 16 offices return a minute late, with no room for their anchors: the wait | 60.6 s | 0.5 s |

## What is learnt

`benchmarks.studies.absences` on real nodes with pythia-14m, on three cores that other programs also used. Each figure is one run, at seed 1 unless it says otherwise.
Rounds were on, and a figure in brackets is from before them. † is from [the earlier page](absence-patterns.md), at any seed.

| pattern | the worst office, 0.4.0 | now | prose, 0.4.0 | now |
|---|---|---|---|---|
| All present | 100 | 100 | 0.222 | 0.214 |
| `late` | 100 | 100 | 0.216 | 0.211 |
| `late`, a cut of 4 | 97 to 100 † | 100 | 0.204 to 0.208 † | 0.207 |
| `restart` | 100 † | 100 (92) | 0.211 to 0.216 † | 0.209 (0.212) |
| `resumed` | 100 † | 100 | 0.214 to 0.220 † | 0.210 |
| `apart` | 94 to 100 † | 100 | 0.202 to 0.211 † | 0.201 |
| `groups`, seed 2, twice | 0 to 100 † | 100 (**0**); 100 (100) | | |

`zones` was still in its rounds after 390 s, and was stopped with no result. `early`, `half`, `together` and sync mode were not run.

**Freezing alone costs 3.3% of prose's gain** on this model of six layers: 0.2169 against 0.2098 in `benchmarks.harness`, at seed 2 with all present.

## Costs, and what is open

- **Anchors can fail at a high rate.** In the first run of `groups`, each shift fell from about 85 to 0 of its 128 counted answers in the other's first round, and got them back in its own. The second run logged each pass and did not fall, so the cause is not known.
  On SmolLM2-135M, two idle offices with look-alike questions fell to a quarter early in a round, and were whole by its end. Drawing each anchor by its own drift has had no trial.
- **A finished office of prose whose anchors are all lost leaves the model in doubt,** where the others used to wait for it. Letting its last score clear it was tried: with no score from the end of its own teaching to compare with, a simulated pilot that had lost all of its gain passed. So a score clears only an office that has taught since.
- **A restart is no unheld turn.** Offices reconnect seconds apart, and the first used to wait for the rest. So a lack of anchors counts only once the crew has made a sixteenth of its steps without them.
- **The offices' layers still keep the job's batch and decay in a turn.** A merge is a rare and long step, which anchors can only answer afterwards.
  At the crew's own pace, `late` at a cut of 4 gave 56% before its rounds and a gain of 0.185, against 100% and 0.207.
- **What anchors' gradients show in a merge is not measured.** They are evened like a trip's, but may weigh several trips.
- Strict turns between anchors' and offices' passes left 5.7 s between two results on a simulated slow server, since a forward pass finishes nothing. The offices' turn now lasts until a backward pass.
- The audit first took the frozen layer from the job's file, which may be unresolved where logs are gathered, and called sound anchors of unknown age. It now reads the generation's `resume` line.
- While 0.4.0 leads a rolling upgrade, a new server must join its exchanges inside each step (`server/older_leader.py`). That was checked once against that release's own code, on three ranks in one process, and has no test.

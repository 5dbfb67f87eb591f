# Who runs which layers, and when that is decided

## The problem

On CPU servers the 1.3B job is bound by 128 server cores while 1,600 at the offices stand idle. And the release stored `batch`, `bits` and `window`
as null, so a new default would have changed a job that had begun.

## When: before the first generation

The cut depends on the offices' sizes and speeds, which nobody knows at `init`.

| option | verdict |
|---|---|
| Resolve in generation 1, then regroup | Not built. Every node would load its layers twice, every job would begin with a regrouping, and the fault tests count generations. |
| **Gather first.** Offices write a profile through any server, and any server fills the job with a compare-and-swap. | Built. It needs no leader, since filling only unset keys twice changes nothing. |

The price is that servers no longer load while the offices prepare, and that no status comes from a leader until then: the operator's side builds one from the profiles.
An office that has not come is taken to be like those that have. That is wrong in the usual way: small offices finish their pseudonyms first, so a job that starts without its largest is resolved too small.

## One cut for all

`cut.py` models the pace from one timed layer and the head on each machine. Offices' memory decides more than their speed: on phi-1_5 a layer
is 96 MiB, and each trip in flight kept 54 more (measured; about 25 since the layers keep less), so a deep cut also sets the window, and keeps the rank at 16, since an office holds about
14 copies of what learns. A deeper cut is charged up to 50% more tokens, a guess from the lab's runs that has not been fitted.

## A cut for each office

A whole epoch waits for its largest office, so small offices can take more layers than it does. [Below](#what-a-cut-each-is-worth) is what that buys.

The server chains one stack for each layer that some office lacks. Its gradient for those joins the open merge, so each layer still has one optimizer.
In lockstep with exact tensors, offices with 1, 2 and 3 layers give the weights of unsplit training to 0.1% (`test_system_own_cuts.py`).

- A merge's news is coded layer by layer, so that an office with fewer layers is sent the start of the same bytes.
- Passes on the shared block wait for its merge, so that a version has one set of weights.
- A server's pace is counted in mean trips. Otherwise the one that serves the largest office would look three times slower, and be made to sit out.
- The cuts are in the job, by name, and not in the ledger as first designed. They are then fixed before anything is loaded, and an office is told only its own.
  An office that was not there gets the best cut for all, since it may be large.

Not built: running an office's layers twice to save their memory. On paper it allows 22 layers in 4 GiB, for half as much again of the offices' time.

## What a cut each is worth

`quillmark` at a quarter of its size: one server of 8 cores, the largest office on 4 cores, and 24 on three machines of 8. The largest took 18 layers with a window of 3, the next
three, on one core each, 9 to 16, and the smallest 23 with a window of 1. The batch was 60, merged every version. The server was 99% busy, and 77% of trips ended from their kept graph.

| | trips/s | over | slowest 1% of steps |
|---|---|---|---|
| The release | 0.82, and 0.85 by its server's pace | 21 trips, just after its first scoring | 23 s |
| A cut each, with a tenth of the offices asleep | 1.96, where the model expected 2.06 | 288 trips | 19 s |

That is 2.3x, from one short run each, cut off without an audit. The release's own published figure for such a server is 0.76. The largest office made 42 of those trips where its share is 48,
but slept for a fifth of the slice. If it did not catch up, the lead would be 2.0x. The largest office peaked at 4,076 MiB of its 4,096.

We then gave the model those speeds: 0.139 s a layer and 0.258 for the head at an office of 4 cores, and 0.069 and 0.087 at the server. The second figure in each cell takes the server to be
as quick as the release's was, 0.048 a layer.

| offices, servers | the largest's share, in servers | its layers | lead over the release |
|---|---|---|---|
| 25, 1 | 0.17 | 12; 10 | 3.5; 4.0 |
| 100, 4 | 0.38 | 7; 5 | 2.4; 2.8 |
| 400, 16 | 0.93 | 7; 5, and so has every office | 0.94; 1.19 |

We had expected about 3x at 400 offices, and **that was wrong**. The largest office is served by one server. With few layers that server is its limit, and with many its own 4 cores are,
and the two meet near one trip a second. Layers at the other offices then only give idle servers less to do. Neither design, one cut or a cut each, passes that ceiling.

**Not built: an office's trips on several servers.** At one layer the largest could send 2.5 trips a second, so the tier would be the limit again, at about 0.7 days for a billion tokens.
The ledger, credit and merges all rest on an office having one session. The smaller change is for its server to lend passes to idle ones, which all hold the same weights. That is the next thing to build for speed.

## Where the model of the pace was wrong

- **It counted only arithmetic.** For SmolLM2-135M over slow links it chose 22 of 30 layers, and the job gained 0.137 in 303 s where the release gained 0.2375 in 656 s.
  The client block's merges had become the traffic. Their bytes are now charged to each office's link.
- **Then it forgot whose link.** With 400 offices each office can carry its merges, and a server cannot carry all of theirs. `plan` showed cuts of 4 to 29. They are charged to the servers' link too.
- **It timed a layer on all of a server's cores,** where passes run one to a lane.
- **Memory was taken at its word.** On phi-1_5 an office reached 5,102 MiB under a limit of 4,096. The layers now keep less, and have 18% of headroom, since [a twentieth was too little](busy.md#gain-on-the-real-weights).
- **It took a link to be always full.** For SmolLM2, timings 7% apart gave a cut of 1 in one run and 6 in the next, which made 140,000 tokens in 150 s against 162,000 to 175,000.
  A link now counts for 60% of its rate, as in the recipe (24c678a). Of nine cases shaped like `quillmark`, that moved two by a layer.

## Reserved slots

Reserving slots for kept graphs saves a server a forward pass, and makes each version wait for its trips. In `wide` the release's largest office waited 2.5 s for
tensor 2 on a path of 0.5 s, to save work on servers with time to spare. How busy a server is cannot decide this, since one that reserves stands idle while it waits.
So the leader compares what the offices could send, from their own stage times, with what the servers could take.

## At the real size, with lent passes

`benchmarks/studies/cut_pace.py` runs `plan`'s model for 150 s, after 100 to warm up: 400 offices, 16 servers of four lanes, and a batch of 128. It **assumes** 0.05 s a layer at a server and 0.09 at an office.
It leaves out the servers' work on contributions, and A's half of their bytes. Days are by the tier, and by the last of the five largest offices, which a slice understates while the small ones spend their lead.

| skew 0.7 | layers | trips/s | days |
|---|---|---|---|
| Lanes wait for each version, and no pass is lent | 1 | 10.2 | 2.21, 2.44 |
| The same, `"auto"` | 7 | 12.3 | 1.83, 2.08 |
| Passes beside the step, and lent | 1 | 13.1 | 1.72, 1.84 |
| **The same, `"auto"`** | 4 to 17, mean 14.4 | 27.8 | 0.81, 0.82 |
| With `clients.memory_mib = 6144` | 3 to 19, mean 16.8 | 32.7 | 0.69, 0.62 |

Neither cuts nor lending is worth much without the other. Memory bounds the cut at both ends: the small offices' layers, and the largest one's window.
The estimate counts layers in int16, since only a later probe allows int8. In int8, an office with 17 layers of phi-1_5 and A held 2,782 MiB in mid-run.

| skew 1.0, where the largest office's uplink binds | layers | trips/s | days |
|---|---|---|---|
| A link counts for 60% of its rate, so `"auto"` saw nothing to gain | 1 | 12.9 | 1.76, 2.16 |
| One layer, with a window that allows for a lane's longer pass | 1 | 12.5 | 1.81, 1.95 |
| **Over an epoch it counts for 80%** | up to 11, mean 8.8 | 19.4 | 1.17, 1.65 |

The rule had taken each office to own a box with `clients.memory_mib` free. Under `run` they all share one, so nodes now report their box, its cores and its free memory.
It also charges a short job for its trips in flight, and gives own cuts under a limit too. Five trips' lengths, and the shares of time that nodes are counted on, are guesses.
The charge for depth stays: on phi-1_5, 20 layers [cost 3 to 7 points](deep-cuts-learn.md#phi-1_5) of the gain, or 16 to 40% more tokens.

## Time to quality on phi-1_5

`splitlap run` on the real weights for 180 s: one server of one core, four offices on two, and shaped links. One run each, scored by the job itself.

| | batch | tokens | gain |
|---|---|---|---|
| One layer | 4 | 19,968 | 0.200 |
| `"auto"`, which took 13 layers | 1 | 32,256 | 0.253 |

The batches differ, since only `"auto"` times the machines, so a part of that gain is the recipe's. The pace alone is 1.6x, against at most 1.4x the tokens in the study.
For the real size we have only a product of two models: 2.1x the pace, and about 1.2x the tokens.

## Why the cuts were shallow, and the large offices fell behind

At a quarter of the real size, the second largest office [made 7.1% of the trips with 10.9% of the text](real-size.md#a-cut-for-each-office), while no office was a quarter busy.
We did not have those logs, so the causes are from `plan`'s model, which shows the same lag.

- **The largest office's server borrowed too much.** It could have two loans open for each lane that it needed, and lenders run a loan first. So its dear trips ran a third or more ahead of their share, at the others' cost.
  Under a lag it now lends only the share of its forward passes that its reach calls for. Fewer open loans left it 35% ahead, and so did counting its trips at lenders. Rationing with no lag made a small job a tenth slower.
- **Layers were timed and sized in int16.** On one core phi-1_5's take 0.29 s and 96 MiB there, and 0.20 s and 48 MiB in int8. Offices now report both, and servers whether the model bears int8 at every cut.
  The timed layer was also the first, which needs no gradient for its inputs, and so was a fifth too quick. A mixture's experts now count in fp32.
- **An office whose memory bound its window had no headroom,** and its cores were counted on for 80% of the time. Over an epoch it now keeps a quarter of a window, and 35%.

These are single slices of `cut_pace.py`, which now counts A's bytes and the servers' merging. It still **assumes** its pass times, has equal servers, and moves no office.

| 400 offices, 16 servers | mean cut | trips/s | days by the tier; by the last office |
|---|---|---|---|
| One layer | 1 | 13.2 | 1.72; 1.78 |
| **All three** | 16.3 | 30.5 | 0.74; 0.83 |
| Without int8 | 12.9 | 24.7 | 0.91; 0.97 |
| Without rationed loans | 16.3 | 29.5 | 0.77; 0.92 |
| Without the headroom | 16.9 | 32.4 | 0.70; 0.77 |
| All three, with servers' passes 25% shorter than timed and offices' 30% longer | 16.3 | 38.9 | 0.58; 0.63 |
| The same without the headroom | 16.9 | 40.9 | 0.55; 0.70 |
| All three, with 5,500 MiB | 17.3 | 32.3 | 0.70; 0.80 |
| All three, at skew 1.0 | 7.2 | 17.6 | 1.29; 1.66 |
| A quarter of the size, scaled up | 14.1 | 26.4 | 0.85; 0.90 |
| The same without rationed loans | 14.1 | 23.2 | 0.98; 1.35 |

So the headroom costs 7% where the timings are exact, and gains 10% where they are not. We had expected it to be the main cure. A whole epoch of 40,000 trips came to 0.78 days, with its start and end.
Its first form also applied to an office with one layer, which made skew 1.0 look bound by a window, and gave everyone one layer.

**The price is traffic.** A small office downloads the whole block for nearly every trip, so `plan` counts 31 TB of merges in place of 1.2, and 51 GB at the smallest office. Half of that block is A, which seldom changes. Leaving it out was not built.

## What real machines added

A quarter of the real size then made 5.46 trips a second, where the model had 6.6, and its last office was 1.45 times behind. Its logs showed three things that the model lacks.

- **A contribution costs a server about 0.15 s,** or three layers. We had allowed 0.02, from the arithmetic alone. So the servers of small offices looked slow, and the leader kept moving offices.
- A middle office was moved about five times, and lost 20 to 30 s in most of those moves.
- Its trip spent 8 to 10 s in the server, where the rule allowed 4 to 5.

The rule and each office's `cost` now charge for the bytes of merges, and an epoch allows for a longer queue. With that cost in the model too, the two together took the real size from 26.8 trips a second to **28.4, or 0.80 and 0.84 days.** The table above is from before.

**Merging every second version was not taken.** It gave 29.5 in the model, which does not price its fewer news. It lost half a point in the long scale model (0.2028 against 0.2039), and on phi-1_5 it trailed by 0.02 nats after 16 versions.

## One low timing gave everyone one layer

The next such run chose one layer for all, and made 3.33 trips a second. Its profiles were not kept, so **the cause is inferred.** The search ended at the first office that seemed too slow even with one layer,
and all offices are timed at once, on shared boxes and links. With timings up to three times off and one office ten times too slow, 5 of 20 drawn fleets got a cut under ten layers.

In a long job, an office's pace with one layer now counts as twice the better of its own and the median office's. All 20 then get deep cuts. The real size is unchanged in the model, and servers four times as quick still get one layer.
A slice of 100 s at skew 1.0 now has a mean cut of 13.3, and 0.96 and 1.14 days. A job that one office really binds gets layers that it does not need, with their traffic.

## Memory, again

One `Learner` on phi-1_5 with made-up trips and merges, by its peak MiB:

| layers × trips in flight | 23 × 1 | 22 × 2 | 8 × 8 | 12 × 3, int16 and no A |
|---|---|---|---|---|
| Tensors on the heap | 3,624 | | 4,841 | |
| With the kernels' [reused buffers](memory.md) | | 3,880 | 3,478 | 3,287 |

The excess grows with the graphs, and not with the weights. So weights now count as they are, and graphs and copies with 40% more. A large office that looks for names while it trains sets 600 MiB aside; the detector took 511.
At 8 × 8, trimming the heap after each forward pass gave 3,045 for 5% more time, and mapping every large tensor 2,778 for 35%. Neither was built, since 1,400 MiB more buy only 6% of the pace.

One gap is left. A server with no VNNI that had not reported when the job was resolved tells its new offices to use int16, and they then take 48 MiB more for each layer.

## The default

`"auto"` is the default where it was [scored](recipe-on-phi.md): overlapped jobs of at least 30M tokens of prose, on a model at least 2,048 wide. There it has about twice the pace in the model, had 1.5 to 1.6 times on real machines, and needs at most 1.25 times the tokens.
Narrower models also skip the timing at the start. Offices in shifts always keep one layer, since under anchors a deep cut kept only 71% of the gain.

## Lockstep

In lockstep the servers stand idle while the last office computes and uploads, which the rule did not know: by `plan`, the main job took 74 hours with `"auto"`, and takes 37 with one layer.
Each version is now charged its slowest office's time away from the server. Always keeping one layer would have been simpler, but loses where servers are few. In `cut_pace.py`, with equal servers:

| offices, servers, batch | mean cut | trips/s | with one layer |
|---|---|---|---|
| 400, 16, 128 | 1 | 10.5 | the same. Eight layers for all would give 11.2 |
| 100, 4, 128 | 15.4 | 5.6 | 3.1 |
| 100, 4, 32 | 1 | 2.6 | the same |
| 25, 1, 8 | 14 | 1.0 | 0.7 |

Charging that time twice gave the second and the last row one layer.

## A late server's precision

A server that had not reported when the cuts were sized ran its own int8 probe, which can fail without VNNI. Its offices then took twice the memory for their layers.
It now keeps to the verdict in the servers' profiles, and so also spares itself a probe for each cut. Only if the registry is away, or has lost those, does it probe. A key in the job would have closed that too, but is one more stored field.

# A seat is booked for each graph that is kept

## The problem

With phi-1_5 on CPUs the servers are the bottleneck, and `full-size` reached 54% of their capacity. The main job's days for a billion tokens were
only projected from that run of four offices. So we traced every pass, there and with 100 offices on 4 servers of 8 cores, which is the main job's load on each server.

| what the traces showed | cure |
|---|---|
| Backward passes went first, so trips left in bursts of three, and the server then waited for all of them | Send a trip as soon as its graph fits (d37c296) |
| The step took 0.6 to 1.1 s, most of it for 54 MB each way at 1 Gbit/s | bf16 between servers, for large blocks (cc34e25). It now takes 0.3 to 0.4 s. |
| A healthy server's first three passes took 1.7 to 2.1 s and not 0.6, in page faults. It was judged slow, and stood idle for a minute. | A pass that grows the heap does not set the pace (ca70380) |
| With 100 offices, up to three trips in ten ran forward twice | Book seats (b300bcb) |

Huge pages did not shorten the first passes. The faults are probably the hypervisor's.

## Why trips ran twice

A server stayed within its version only if an office answered in less than one trip's compute. An office with one core takes about 1.1 s, and a trip 0.9.
So the server ran ahead, and made a draft whenever it had no room for a fourth graph. Each draft cost 1.55 s against 0.94. But three graphs cover three trips' worth of waiting.

Staying also needs to know how many trips the version still takes. The server guessed that from its share of the offices, and went on anyway once it had
waited for a while. The leader's seats are exact, and go to whichever server would finish first. So a server that relies on graphs now takes the seat before the forward pass.
The leader needed no change: it counts seats afresh from each tally, so giving one up is only a smaller count.

| 100 offices on 4 servers, 200 s, in turn on the same machines | micro-batches saved | refreshed | idle |
|---|---|---|---|
| The release (be18ce3) | 596, 522, 515 | 26%, 20%, 22% | 3 to 7% |
| Booking and the rest (7bfad87), before int8 | 726, 578, 577 | none | 3 to 6% |

That is 1.22x, 1.11x and 1.12x. The machines slowed by a quarter after the first pair. A slower server gains less, because its offices keep up more often.
These runs had random weights, the stream shaper, and no audit.

## A version of two trips

`full-size` has four offices, so a server has two trips a version: 2.5 s of passes, then the step, and a wait for the later of its answers. An answer usually takes 0.6 s, and 1.2 s
or more when a packet is lost. On paper, with those times:

| | seconds a version | of capacity |
|---|---|---|
| **Two graphs** | 3.55 | 70% |
| Two drafts | 3.7 | 68% |
| One graph, and one draft made during the step (dca4479) | 3.2 | 78% |

The draft's refresh fills the wait for the other trip's answer, and its first forward pass fills the step. No exact design that we found reaches 85% at this batch: that needs the step and every
answer to be hidden with no forward pass run twice. A gradient from the last version's graph would do it, and `research.md` has that losing 13% of the gain.

We built that, and ran `full-size` for 60 s with random weights, alternately, on a 32-core machine without AVX-512:

| tokens/s | | | |
|---|---|---|---|
| The release | 205 | 187 | 193 |
| **Two graphs** | 215 | 193 | 185 |
| With the draft | 229 | 171 | 135 |

The draft lost both times that it was used; in the first run it never was. That machine's passes take seconds, so there is little wait to hide. We think that the rule fired because a server
had one office, and so one seat. A better rule might win on quick servers, but our one run there was too noisy to tell, and at the main job's batch it would never act. It went out again in d32bb5f.
On that machine booking itself gains nothing either.

With the real weights and int8, at 3450c1c, `full-size` makes 521 tokens a second of a capacity of 763, which is 68%. Lockstep makes 507. The target of 85% is missed.

## The whole cooperative

At 4b3b054, `quillmark` made 6,222 tokens a second of a capacity of 7,415, or 84%, and lockstep 5,385. Seven of 7,369 trips ran forward twice. A version took 32 s, of which the step was 0.6.
Its passes took 1.20 s a trip against capacity's 1.10. The machines were slow then: stock `transformers` made 204 tokens a second on each, and 328 an hour earlier.
The largest office had 5.8% of the text and got 2.9% of the trips. We have not run a whole epoch at this size.

## Not built: drafts that skip layers

A draft's forward pass is a quarter of a refreshed trip, and a refresh cancels its error. So we measured what skipping layers does to tensor 3, whose size sets the codec's noise.

| tensor 3, over its size without drafts (1,024 tokens) | pythia-14m | SmolLM2-135M | phi-1_5 |
|---|---|---|---|
| **All the server's layers** | 1.10 | 1.11 | 1.07 |
| Every other layer | 1.30 | 1.64 | 1.11 |
| The last | 1.39 | 3.26 | 1.19 |
| None | 1.43 | 1.58 | 1.33 |
| The label's bare row of the head | 1.72 | 1.83 | 1.39 |

By `codec.md` that noise would cost about half a point of the gain. But with most layers gone a draft predicts little, and tensor 3 is then nearly the label's row. The design rejects target embeddings as
the text in disguise, so drafts keep every layer.

## What the simulator found

Its usual draws have quick servers and seldom book. With slow ones, 1 seed of 4,000 failed: an office hung on unused credit and held a checkpoint for 29 s, and another that was changing
servers waited for it. That was no fault of booking. Only a missing gradient had counted as proof that an office's silence was no upload, and now a missing activation does too (7bfad87). Then 6,000 seeds passed.

## What the independent check found

A server that is judged slow is offered no seats, since another would always finish first. Its trips used to age until they forced a seat. With booking they never ran, so its offices
never moved: trips took 62 to 68 s. Such a server now books nothing (3450c1c), and the longest took 17 s. The simulator had passed, because its referee puts no limit on a slowed trip's length.

The step's new format also let a new server crash a tier of old ones. Servers now have their own protocol number (4b3b054).

## Left

With default settings, the main job's first evaluation takes the servers about 80 s, and nothing trains meanwhile. Later ones are spaced so that they cost a thirtieth of the time.

# Where the time goes

## The question that needs separate machines

In the main job at its full size, how far is each phase from the hardware's limit, who is last, and what do the machines wait for? And what is overlap worth against lockstep there?
One machine holds two real servers, which show neither a version's waits nor a tail. So it needs the job's own 16 servers of 8 cores, and 16 such machines for the memory of 400 offices.

## How it is measured

`python -m benchmarks.apart prepare assistant --only whole --seconds 420`, then `start`, `gather` and `table`. The job is the long one, with its own settings and random weights.
In the slice a server is killed and comes back, and a quarter of the offices leave and return. The job is then stopped, and resumed with a limit, so that it has a round, a verdict and an export.

- **The limit** is a trip's multiply-adds at the servers' peak for int8. A frozen weight counts twice, an adapter's weight and attention three times, and the head once. Each server timed its peak just before, in a loop on registers on all its cores.
  Most made 1.8 T a second, which is four real cores of Zen 5: the eight are threads. No link or disk comes near binding.
- **Shares** are of the cores' time, read from /proc each second, until 90% had finished. *Sending* is the event loop, the kernel's network and the tunnels between the machines. *Stolen* is what the host gave to others. *Waiting* is idle.
- Machines are virtual, and servers are capped at 1 Gbit/s. The four largest offices had four cores each. **The others shared a machine with 32 more,** so the offices' rows overstate a real office's time about fivefold.

## The first table

One run of cf470a0e's product, with a clean audit. It derived rank 64, and a lag of up to 3.

| | seconds | trips | trips/s | the limit, s | times the limit |
|---|---|---|---|---|---|
| The whole run | 885 | 5,775 | 6.5 | 228 | 3.9 |
| **Training, all present** | 260 | 3,861 | **14.8** | 153 | **1.7** |
| The same in lockstep, on the same machines just after | 131 | 1,006 | 7.7 | 38 | 3.5 |

The limit is 25.3 trips a second, at 1,303 G multiply-adds each. A real job is nearly all training, so the second row is its figure: a billion tokens would take 37 hours, against a limit of 21.

| phase | 50%, s | 90% | last | computing | sending | stolen | waiting | why the last was last |
|---|---|---|---|---|---|---|---|---|
| Offices prepare | 41 | 47 | 53 | 54% | 7% | 5% | 34% | A crowded machine. The waiting is that of the four with room |
| Servers check, time and probe the model, meanwhile | 35 | 51 | 51 | 13% | 4% | 6% | 77% | A slower machine. The work has one thread |
| Deciding | 0.8 | 1.0 | 1.1 | 29% | 2% | 1% | 68% | |
| Servers load | 5.9 | 6.9 | 13 | 47% | 1% | 2% | 50% | Not found. It was idle, and was being profiled |
| Offices load, meanwhile | 29 | 32 | 38 | 69% | 3% | 1% | 27% | A crowded machine |
| **A server's first update, from the start** | 102 | 107 | 110 | 20% | 3% | 5% | 72% | It waits for the last office. The tier's first came at 97 |
| The first scoring, beside training | 23 | 34 | 36 | 75% | 2% | 10% | 12% | A slower machine |
| A version's passes (median of 54, with a round's 12) | 8.5 | 8.6 | 8.7 | 64% | 4% | 5% | 27% | No tail: a version closes on whatever is done |
| Its exchange and step, beside the next one's passes | 4.4 | 4.5 | 4.7 | 62% | 5% | 5% | 28% | All wait for the slowest |
| A checkpoint is gathered, beside training (median of 7) | 19 | 19 | 19 | 48% | 5% | 5% | 43% | Likewise. It is stored after 27 s |
| From a server's death to an update | 24 | 25 | 34 | 26% | 4% | 3% | 67% | A slower machine |
| From the regrouping for its return, after 27 s to drain and save | 18 | 21 | 24 | 31% | 3% | 6% | 59% | A slower machine |
| The scoring of a `stop` | 37 | 52 | 53 | 48% | 2% | 9% | 41% | More work: one office's 15 passes, each behind a queue |
| **`stop`** | 99 | 114 | 114 | 33% | 3% | 6% | 59% | 22 s to drain, 26 to save, 13 for an earlier check, and that scoring |
| A round of one office's 12 chats | 81 | 81 | 81 | 2% | 2% | 2% | 94% | Twelve steps of one trip, each with a whole exchange |
| From `resume` to the verdict | 182 | 195 | 196 | 26% | 5% | 6% | 64% | That round, two checkpoints and a scoring |
| `export` | 24 | 24 | 24 | 0% | 24% | 2% | 74% | One machine fetches and checks |

No phase spent 0.5% on the disk.

| training | trips/s | lanes busy | a trip, s | the slowest 1% |
|---|---|---|---|---|
| All present | 15.6 | 100% | 9.8 | 21 |
| After the death and the return | 13.6 | 93% | 16 | 167, for trips that spanned both |
| A quarter away | 13.9 | 94% | 10.4 | 22 |
| Lockstep, all present; a quarter away | 7.7; 6.2 | 51% | 14; 18 | 61; 58 |

| in training, all present | the time |
|---|---|
| Servers' cores | Passes 71%, **idle 16%**, stolen 5%, the step and merge 4%, the event loop and the network 3.5%. Links carried 147 Mbit/s |
| What lanes waited for | Offices 5%, the exchange 1%, versions 0.3%. In lockstep: versions 36%, the exchange 15%, offices 6% |
| Offices' machines | Idle 78%, computing 17% |
| A trip, at its office | Waiting for the server's forward pass 55% and backward pass 38%, computing 5%, its own cores and link 2% |

## What it shows

- **The servers are the limit, and they mostly compute.** On one of them, the int8 products' inner loop took 49% of all cores, and the rest of the passes 32%.
- Its cores were 11% idle while all four lanes were in a pass. The GIL was held for 31% of the time, two thirds of that by the passes' own Python.
- The lanes' 5% of waiting for offices is three servers. Their hosts took half of their time for a while, so they lost their offices, and stood idle for up to 70 s after they had recovered.
- Overlap is worth 2.0 times lockstep.
- An office hashed the base model three times, which was 45% of its time to start.
- A server took 12 to 13.7 GiB.

## The second question

Regroupings no longer save a checkpoint, rounds send only what is wrong, and the start, the step and a server's memory have changed. The benchmark also has the rank of a real billion tokens, 128. What is the table now? It needs the same machines.

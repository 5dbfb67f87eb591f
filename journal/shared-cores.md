# Nodes that stalled on shared cores

**Problem.** Three servers and six offices of SmolLM2-135M on three cores, with no `--cores`, had not trained after 200 s. Only an office's training counted
the [spare cores](deployment.md#more-threads-than-free-cores). Loading, servers, `evaluate` and the Python API took every core.

**Cause.** `perf` put 98% of the stalled processes' samples in libgomp, and gdb found threads on the `pause` of `gomp_barrier_wait_end`. py-spy showed an ordinary forward pass, so
it was no deadlock. A thread that has done its part spins for milliseconds. When two threads of a team share a core, the spinner keeps the other off it, and each operation costs a time slice.

## Options

Three threads on three cores of a busy AMD EPYC virtual machine, beside 0, 1 and 3 busy loops. Each cell is one run of 1.2 s or more, in ms, and repeats differ by up to half.
A step is forward and back through three layers of SmolLM2-135M at 256 tokens, or one of phi-1_5 at 512. The load is of the former.

| option | 135M step | load | phi-1_5 step |
|---|---|---|---|
| libgomp's default | 45, 1,408, 3,025 | 648, 992, 70,752 | 127, 297, 915 |
| One thread | 81, 68, 178 | 912, 568, 1,600 | 303, 293, 664 |
| `GOMP_SPINCOUNT=20000` | 52, 533, 1,214 | 746, 15,531, 5,306 | 151, 350, 200 |
| `GOMP_SPINCOUNT=2000` | 53, 135, 340 | 997, 2,565, 5,392 | 145, 227, 314 |
| `GOMP_SPINCOUNT=100`, which is nearly none | 85, 106, 259 | 1,775, 1,650, 3,859 | 175, 216, 277 |
| No spinning only while threads queue | 55, 151, 220 | 820, 3,251, 2,978 | 161, 208, 322 |
| **That, and fewer threads beside a few programs** | 51, 61, 259 | 709, 727, 5,298 | 163, 195, 319 |

No fixed spin count suits both cases, since waking a thread is slow on a virtual machine. Nor does a variable reach a program that imports torch first.
Counting spare cores alone cannot help in the middle of a load, as only a thread itself can change its team.

libgomp's manual gives a switch that works at any time: it spins only 100 times while it has more threads than cores. So `learning/contention.py` keeps a sleeping team for as long
as the kernel's `schedstat` shows this process's threads queueing. That covers torch, MKL, oneDNN and the C kernels, which share one libgomp.
Not built: `OMP_DYNAMIC`, which goes by the whole machine's load average, and another OpenMP runtime, which would have to be loaded before torch.

## Results

| the nine nodes on three cores, one run each | until every office has trained | trips/s over 25 s |
|---|---|---|
| 0.2.0 | none had, after 200 s | |
| Now | 124 s | 0.64 |
| Now, with `--cores 1` | 84 s | 1.04 |

About 50 s of that is finding names. So a crowd still pays about 1.5 times for threads that gain it nothing. A server keeps them there because beside other
programs they are what earns it a share: phi-1_5 took 319 ms with three threads and 664 with one.

On idle cores, with the watcher on and off in turn, 30 times each, the median step took 12.5 and 12.5 ms for pythia-14m, 30.2 and 29.4 for 135M, and 79.2 and 78.7 for phi-1_5. It never switched.
By its count of threads, a real phi-1_5 server on two cores switched for about 8% of the time, presumably when its own step ran beside a pass. Eight cores were not measured.

## Wrong guesses

- The first watcher went on measuring while the threads slept, to know when to spin again. Sleeping threads queue so little (0.05 to 0.2 of the time beside a busy loop, and up to 0.08 without)
  that the two cannot be told apart. It now tries spinning again, at intervals that grow to 10 s.
- Setting a lane's threads before every pass cost pythia-14m's step 16% and phi-1_5's 6%, although the number was the same. It is now set only when it changes.
- The office's fuzz test did not reach its guard for this reason. It runs on one thread, and `perf` found no sample in libgomp. It takes 25 s alone, mostly in the interpreter, so a fifth of a core is too little.
- The watcher took `/proc/self/task` to be always readable. A process that had no free file descriptor for 0.6 s lost its watcher for good. A failed look now counts as no queue.

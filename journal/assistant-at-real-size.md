# The assistant's job at its real size

## The question that needs separate machines

The long job now has rank 128: 104M weights at each server, whose gradients and changes cross the tier at every version. Sixteen servers have run that only with passes and steps that sleep, and two real servers do not show a version's waits. So:

- Do lanes stay busy beside a real exchange and a real step of that size, at 1 Gbit/s?
- What is left of the pace when a quarter of the offices leave, with real anchors?
- Do the first update and `stop` take under a minute, with checkpoints of over a gigabyte?

The smallest cluster that answers these is the job's own: 16 servers of 8 cores, and the machines that 400 offices' memory needs. Like machines differ by 2x, so the release and lockstep run on the same ones.

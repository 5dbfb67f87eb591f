# The main job at its real size

## The question that needs separate machines

One machine holds two servers of 8 cores. Sixteen servers were run there only with passes that sleep for their measured time, and they
reached 97% of their capacity once passes ran beside the step. That leaves open what only real passes on sixteen machines can show:

- Do lanes stay busy when the exchange of 27 MB and SOAP's step compete with them for the same cores?
- What binds next with 400 offices: the tier, the leader, or the largest office?

The smallest cluster that answers it is the job's own: 16 servers of 8 cores, and 14 such machines for the offices' memory.

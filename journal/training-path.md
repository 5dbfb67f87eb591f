# A training path that can be followed

## The problem

A review followed one micro-batch through a server's worker, and counted 11 stops in 5 files, with
5 turns back. The worker passed coded bytes about, and four helpers each parsed them again. One
method of 61 lines decoded, refreshed, weighed, screened, evened, encoded and sketched. There was no
place for a second loss.

A step's length passed through ten factors in three files, and no log had any of them. So when
packing chats derived a lag of 1, which halved every step, nobody saw why answers fell from 100% to
75%.

## The worker

`Worker._learn` is five calls: decode, objective, backward, screen and encode.

| choice | why |
|---|---|
| `Batch` decodes each payload once, when it is first read | Decoding all at once was simpler, but a lockstep pass reads tensor 2 only if it examines a trip, and a timing has none to decode. |
| An `Objective` is made for one batch, and gives only a gradient at some outputs | A server has no labels, so it never has a loss's value. The offices' cross-entropy and an anchor's divergence now share one backward loop. |
| Screening comes after the backward pass | The plan had it before. But it needs the refreshed gradient of every row, and a large micro-batch goes back in pieces whose graphs do not fit together, so that order costs a second forward pass. A GPU would also wait in mid-pass for each number that a check reads. |

One thing failed. The first version called the graph's backward directly, which spared a second
multiplication by the mask. Every result was the same, but the audit's tests plant their faults in
`ServerBlock.backward`, which was then never called, and one of them failed. The loop goes through
it again.

## The step's length

`step_size(job, sums, pace)` returns the step and its `Factors`. The `step` event has those that are
not 1, as `by_lag` and so on. They were first one nested field, and the audit refused that, as it
does anything that could hold text. Flat numbers need no exception, and an older audit reads them.

The warm-up is named there too, but the optimizer still applies it, since weight decay and A's sums
go by the rate before it. Clipping is not logged: it would give away the gradient's exact length.

## Showing that nothing changed

`python -m benchmarks.unchanged COMMIT` runs four probes on both versions, and compares digests. It
takes about 90 s on two cores.

| probe | results | what it covers |
|---|---|---|
| simulator | 72 | Every node's log, for 12 seeds of each kind of fault |
| lockstep | 4 | Both blocks' weights after a real run, under SOAP and Adam |
| passes | 384 | Drafts, kept graphs, pieces, own cuts, weights, chats and anchors. 72 of its 320 trips are refused. |
| steps | 18 | Both blocks under each optimizer and schedule, with lag and padding |

A real run repeats bit for bit only in lockstep, with one office, and with a codec that does not
round at random. Such a run never drafts or refreshes, which is most of the worker. Hence the last
two probes.

No result differed after the worker's change (all four probes) or the step's (the last three). The
factors are now multiplied in one order, which may move a double's last bit, and moved no weight.

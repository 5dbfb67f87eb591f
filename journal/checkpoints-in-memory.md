# Checkpoints within a server's budget

## The problem

[Three checkpoints were counted](shared-weights.md#checkpoints-in-the-budget) in `server.memory_mib`, and a server could hold more. Reading the code showed where:

- Every check of a copy read it whole, and the scrub checks each one every ten seconds or more.
- Each older checkpoint that was sent, and each download from a source that had gone quiet, was another copy.
- The optimizer's state was gathered at a cut and then copied out, so it was held twice.
- A budget too small for three got only a warning. In 0.2.0 the key left checkpoints out, so such jobs are valid: `adapter = "full"` at the default is one from about 110M weights on.

## Options

| option | |
|---|---|
| Refuse a budget that is too small | [Tried earlier](bugs/memory.md). It stops jobs of 0.2.0 |
| Derive a budget that is not set | A begun job has stored 4096, and cannot be told from one that set it |
| One loose copy at a time, and the rest wait | Not built. Two servers that fetch from each other would wait for ever, and one slow office would stop the saves |
| Stream everything from the disk | Not built. A server whose disk is full or hangs must still save, send and go back |
| **One room for all, with scratch files for what does not fit** | `storage/room.py` |

Checks now read a megabyte at a time. Every other tensor file gets its buffer from the room, and the tensors that a server remembers are views of those buffers.
So the bound needs no count of the ways in which a checkpoint can be held.

## A leak after a full disk

In a fault run with a budget of 1 MiB, a leader still held 1.55 MB about 25 s and four generations after its disk had room again, and `audit` reported it.
The room kept its last failed attempt at a scratch file. That error's traceback reached every caller's frame, and so their buffers.
Now the error is never raised in the caller, and only an attempt that still hangs is kept.

## What is left

- If the budget is full and the disk is too, or hangs for 2 s, the buffer is in memory. Trips then give up their room, down to 128, and `status` and `audit` count the bytes. Past that the bound gives way, since the other choice is to stop saving.
- Scratch pages show in RSS until the kernel wants them. A folder on tmpfs is memory whatever we do.
- At a cut, the optimizer still copies its own share of the state for a moment. With one server that is all of it.

pythia-70m in full, with checkpoints of 205 MiB and a budget of 32, saved seven on two servers. They peaked at 1,241 and 1,318 MiB outside mapped files. We did not run the old code there.

# An office fetches only its own tensors

## The problem

An office downloaded all 2,840 MB of phi-1_5 to use a fifth of it. The hub's client names its temporary file afresh in
each process, so a download that was killed began again. A whole cache that another program had filled was refused while
the hub was down, since it lacked the hub's list of files.

## What was chosen

A server lists the tensors for a cut, each as a range of a weight file with a digest. The office keeps each as a safetensors file of its own.
Only this design was built. These were considered:

| option | why not |
|---|---|
| A sparse copy of the original file | A hole reads as zeros, so a tensor that was forgotten would give a wrong answer, not an error. |
| One file for the whole cut | An office times one layer before it learns its cut, and would write the embedding and the head twice. |
| A fingerprint that is a digest of the tensors' digests | It would bind the list to the fingerprint, but every stored fingerprint would need a third way of hashing, and one in a policy would no longer name a new job's model. An office hears both from the same servers. The price of leaving it: an office whose policy names models, or asks for consent, still downloads the whole. |
| int16 for an office that cannot run the int8 probe, which needs every layer | It would lose int8's 1.27 times. A server runs the probe and puts the verdict in the list. One without VNNI says no. |

## Figures

phi-1_5, one shared core, one run, with the server's supplies in the office's process and no shaped link.

| layers | bytes in all | fetched | a server makes the list, once | a restart checks it |
|---|---|---|---|---|
| 1 | 523,623,400 | all, from a mirror of the hub | 6.8 s | 0.6 s |
| then 4 | 825,753,832 | 302,125,056, from the server | 7.6 s, with the probe | 0.8 s |

With 4 layers the block took int8, as from the whole model, and its known answer was the same to the bit.

A whole download now appends to one temporary file, under the lock of the hub's client. Killed at 90% of 103 MB, the next start fetched 18%:
the rest, and what had been in a 10 MB buffer. That gives up the hub's parallel Xet transfer for weights, whose worth was not measured.

## What went wrong

The tests of the transfer passed while no office could train: after loading, an office checks the whole model's fingerprint again.
Only a run of real nodes showed it, and `test_deployment.py` now has that run.

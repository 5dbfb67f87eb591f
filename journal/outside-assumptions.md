# What the code assumes of its libraries

## The problem

The simulator covers `protocol/`. The shells around it had met only small models, one Python, one
torch and a machine that allows 20,000 open files. They were read against the libraries, and run at
the edges of what the package accepts. Times are from single runs on busy, shared cores.

## Faults, each reproduced

| assumption | what happened | fix |
|---|---|---|
| Python has `socket.TCP_NOTSENT_LOWAT` | conda-forge's 3.14 does not. No connection worked, and the only sign was a handshake timeout. | Linux's number. |
| JSON gives back any float | msgspec writes NaN as `null`. One office's load report then made the commit record unreadable for every server and command. | The report's fields are bounded. |
| A checkpoint fits in a message | msgpack holds under 4 GiB in a value. Adam's state passes that at 537 million trained weights. | Pieces of 1 MiB. |
| Work on a thread leaves the loop free | For 1 GiB, safetensors' `save` held the interpreter for 1.2 s, `load` 0.9 s and the digest's copy 0.9 s. Encoding took 0.7 s. A server counts as dead after 6 s. | `storage/tensor_files.py`, pieces, and a digest with no copy. |
| There are enough open files | Up to 2,048 strangers may hold one each, and the usual limit is 1,024. With a limit of 256, 400 idle connections locked an office out. | A listener raises the limit, and gives strangers a quarter. |
| A generation ends with its links | A closed link kept the last member alive, with its weights. Members are also cycles, which only a full collection frees. | The link lets go, and each generation begins with a collection. Freezing after start-up spares it the 0.4 s walk through torch. |
| etcd takes any commit record | It took 1.5 MB and refused 1.6 MB, which a leader retries for ever. A kept checkpoint adds 168 B, and an office 250 B at the end. | `checkpoint.keep` is at most 2,000. With 2,000 offices it fits. |
| `ssl`'s defaults stay the same | Python 3.14 refused an etcd authority made with openssl's defaults, which 3.11 accepts. | The strict flag is off for etcd. |
| `len()` takes any range | A contribution that claimed 2⁶⁴ − 1 micro-batches raised `OverflowError`. | Edges are bounded. |

Three more were found by reading: a group that formed after its generation had ended was never
closed, a follower held the checkpoint's bytes for a whole generation, and each office that fetched
the model had a copy of the checkpoint read for it.

## Large checkpoints

More files of fewer tensors would have passed the 4 GiB limit, but changed the format and left one
huge message. `save_file` into a scratch folder would need a disk that may be full. Neither was built.
The container is a length, a JSON header and the bytes, so we write it, and a test compares it with the
library's byte for byte. A file that no checksum vouches for still goes through the library.

| one file of 4.5 GiB | seconds | longest stop of the loop |
|---|---|---|
| write | 3.7 | 0.04 s |
| read | 12.5 | 0.02 s |
| send over loopback TLS and verify | 26.3 | 0.02 s |

No whole job was run at that size.

## What held

- Python 3.14 with torch 2.11.0 passes the storage, wire, server, learning, office and recovery tests.
  Python 3.11 with torch 2.14.1 passes the server, learning, codec and mathematics tests.
- A built wheel and a git URL, each in a fresh environment, compile their kernels and finish a job.
- Importing what the fork server preloads asks CUDA nothing, on a CUDA build.
- `tests/office/test_office_fuzz.py` garbles offices' messages to a real server. Thirteen seeds found
  nothing new. It fails without the bound on load reports.
- By reading only: a swap that lands late loses or makes the next one lose, checkpoint numbers never
  repeat a committed one, so pruning after a divergence spares new copies, and a contribution is judged
  against the ledger at its cut, once.

## Left as it is

- `server.memory_mib` covers trips and scoring. A contribution or a client block in transit, about one
  each way for each office, is outside it. That matters with `adapter = "full"` and hundreds of offices.
- A contribution with 110,000 ranges, near the most that fits, stops the loop for 0.5 s. An office can
  send one at each cut.
- Past about 6,000 offices, the final status alone would pass etcd's limit.

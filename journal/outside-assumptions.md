# What the code assumes of its libraries

## The problem

The simulator covers `protocol/`. The shells around it had met only small models, one Python, one
torch and a machine that allows 20,000 open files. They were read against the libraries, and run at
the edges of what the package accepts. Times are from single runs on busy, shared cores.
The reading covers the source up to ac0952a.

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
| `os.environ` may change at any time | One of 400 offices died in `getenv` at its first start. Tokenising set a variable while another thread loaded the model. Alone, that race crashed 3 times in 3. | It is set at import. A trace of a server and an office shows no other such call from Python. |
| websockets frames whatever is queued | Two bad frames in one read: the close for the first flushed the queue, and the second had failed the connection. `close` raised `InvalidState`. | No flush unless it is open. |
| Any user may choose reno | Restarting BBR goes through reno. Without root, a name that is not on the allowed list gives `EPERM`, before the tick's heartbeat. Shown with cubic, then with a mock. | The flow stays as it is. |
| psutil lists cores by their numbers | It lists the lines of `/proc/stat`, which a container may renumber. With a mock of that, an office used one core of four. | A list no longer than our cores is all ours. |
| A status has only today's words | One of two interrupted runs of 0.1.0 had the stage "data plan", and `status` showed nothing. | The word is still read. |

Three more were found by reading: a group that formed after its generation had ended was never
closed, a follower held the checkpoint's bytes for a whole generation, and each office that fetched
the model had a copy of the checkpoint read for it.

## What one office could do

The simulator's vices stop or garble everything that an office sends. None kept training while it
ignored one kind of request, and none lied about its loss. Both faults are now scenario tests.

**It could stop all saving.** Its trips counted as progress, so an office that never answered
`Evaluate` was never cut off. In one simulation the first commit came at 208 s. In another, a
regrouping never came. One that ignored `Collect` kept a tight budget from all the others. A deadline
for each request would have to know the link and the office's queue. But an office answers in order,
so it cannot have used any credit that followed a request. It now gets one window of such credit, and
then the usual patience applies. 400 seeds give the same events at the same times with and without
that rule.

**It could end the job, and drop saved checkpoints.** The median office decides whether the loss has
risen. Since checkpoints stopped waiting for scores, a commit ends an evaluation's queue. Under a
tight budget the first office in it was the whole median. Counting the missing offices as unchanged
would hide real divergence under that budget, and waiting for every evaluation would undo the gain. So
a rise seen by an overtaken evaluation is checked by the next, which cuts do wait for.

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

The version, fuzz and upgrade runs were made between b6f51d7 and 2fc3889. The old runs' folders were
opened and resumed again at ac0952a.

- Python 3.14 with torch 2.11.0 and numpy 2.6 passes 689 tests: wire, server, office, storage,
  learning, recovery, mathematics and runs.
- Python 3.11 with torch 2.14.1 and the oldest accepted numpy, accelerate, psutil, transformers and
  websockets series passes 769: the same, and the data tests.
- What 0.1.0 stored still resumes, audits and exports: a killed run on etcd, a finished run trained
  further, and a half-finished comparison. A cluster upgraded by the deployment page completed its job
  with the old credentials, an old snapshot and an unspent old invite. An old office is told to upgrade.
- Ten new seeds of every fuzzer found nothing: frames, handshakes, invites, the codec, manifests, and
  offices' messages to a real server. Each had 200 s and 8 GB of address space, and its test caps
  what Python allocates.
- `TCP_INFO`'s offsets match the kernel's header. BBR restarts without root, and on a socket that was
  reset. glibc accepts all three `mallopt` values.
- `no_init_weights` changes no buffer in 28 architectures.
- For 0.1.0 only: a built wheel and a git URL, each in a fresh environment, compile their kernels and
  finish a job. Importing what the fork server preloads asks CUDA nothing, on a CUDA build.
- By reading only: a swap that lands late loses or makes the next one lose. Checkpoint numbers never
  repeat a committed one, so pruning after a divergence spares new copies. The checkpoint being scored
  is not pruned. A contribution is judged against the ledger at its cut, once.

## Left as it is

- An office that overstates its work holds the others back by the data plan, as a truly large one
  would. One such claim made a simulated job take 129 s in place of 61. Saving went on.
- By reading: when only one or two offices are connected, the median cannot outvote a false score.
- By reading: in a tier of two, a follower that keeps falling silent is not benched. The leader cannot
  tell whose fault it is.
- By reading: musl has no `mallopt`. PyPI has no torch for musl either.
- Past about 6,000 offices, the final status alone would pass etcd's limit.
- Python 3.12 and 3.13 were not run.

# The second reading, for 0.2.0

What is new since 0.1.0 (23ec46a) was read against the source of its libraries, up to 6e5068b: torch 2.13.0,
transformers 5.27.1 and huggingface_hub 2.9.0. The page layout of PDFs and the table layouts were only fuzzed.

## Faults

Each has a test. All but the last two were reproduced before their fix.

| assumption | what happened | fix |
|---|---|---|
| A library logs none of its input | eyecite warns of an "unknown overlap" with the whole citation, parties included. It took only `Venkatrell v. Hill, 1 U.S. 1, id. at 3 (1999)`. At an office that line goes to the system's journal. | Its logger is silenced. |
| SQLite notices damage when it opens a file | It reads only the header. A damaged page of the detector's kept tags ended every start in a traceback. One flipped bit turned a 99% person into 35%, and the tags were trusted. | `integrity_check` at the start, and a CRC in each row. |
| `DatabaseError` means damage | A full disk and a lock raise a subclass of it, and the file was then deleted. It can hold hours of work. | Those are passed on. |
| Only downloads lack a time limit | `resolve_revision` has none either. A hub that took the connection and said nothing hung `init`, `submit` and `run`. | It knocks first, and falls back on the cache. |
| Every link in the hub's cache is named by a digest | A link that the owner had made to their own weights "failed its checksum", and its target was deleted. | Only a name that is a digest is checked. |
| A file keeps the size at which it was listed | If it had shrunk, each end of a transfer waited for the other for ever, with heartbeats flowing. | The sender hangs up. |
| An office reports a sane link | An upload rate of 5e-324 was within the bounds, and overflowed where each server resolves the job. The report stays in the registry. With K at 10,000, an absurd round trip gave a window above the job file's own limit, so the stored job could not be read back. | A rate under a byte a second is refused, and derived windows are capped. |
| A ledger that is handed in has the right types | A string for a generation ended the audit in a traceback. | It is refused by name. |
| Any torch optimizer steps and resumes | LBFGS and SparseAdam raise at their first step, which would have been on every server. By reading, a flag in the state fails the first save, and what is kept in `param_groups` is forgotten at each rollback. | The job's check steps, saves, loads and compares. |
| A server with `--device cuda` has a GPU | It looked only after the offices had gathered. By then it had reported a GPU's speed, and the cut was fixed for that. | It looks first. |

## Fuzzing

The readers' cases each had 10 s and 3 GiB. The others had 2 to 10 s.

| what | cases | found |
|---|---|---|
| Every reader: mutated bytes, XML and JSON of 44 files | 47,572 | No exception escaped, and every result could be stored. Two DOC files made anydoc ask for over 24 GiB and abort, and one workbook took over 10 s. A worker process takes both kinds of fault. |
| All after the readers, with a stand-in detector: long runs and odd mixes of 55 fragments | 757 | eyecite's warning. No stall. |
| Offices' reports, job keys and `--hours`, through the cut and the recipe | 42,269 | The two faults above. None with sane reports. |
| Ledgers, through the audit | 13,807, and 26,174 after the fix | The fault above. |
| Offices' messages to a real server | 8 new seeds | Nothing. |

## The network

`preview`, `run`, `export`, `evaluate`, `plan`, `audit` and `init` ran under strace, in a namespace with only loopback,
with pythia-14m and the real detector in the cache. The folder had every format, and a page with a remote style sheet,
picture and DTD. The only TCP or UDP connections were to the job's servers, and from `run` and `init` to the hub's address. No DNS query was sent.
Downloads were not traced, since nothing was missing from the cache.

## The GPU path, by reading only

A pass is sized by free memory, and halved when that runs out. A backward pass reads no number until all its kernels are
queued. Passes have their own stream. An exchange copies each tensor once, to pinned memory. An old driver gets its own
message. Rehearsal ran outside the handler for a full GPU, and is now inside. The CUDA tests gained own cuts,
rehearsal, a rollback and tensor 1. The new jobs pass with the device changed to the processor.

## Left as it is

- Parquet is the one native parser that runs in the office's own process. It decodes 256 rows before their size is checked, so very long rows can take gigabytes.
- The detector uses `torch.ao.quantization`, which torch means to remove. The tests of the real detector will show it.
- By reading: etcd's members are learnt without comparing cluster ids. Over plain loopback, a member's advertised address could be another etcd's.
- By reading: a GPU rounds the head's logits to bf16, which also blurs the screen's nearest row. Whether that declines honest trips is not known.
- `systemd-analyze verify` finds nothing in the units. They were not started for this reading.

# The third reading, for 0.3.0

What is new since 0.2.0 (85adabe) and touches other software was read up to 3685781f. The GPU's part is in [gpu-check.md](gpu-check.md).

## Faults

Each has a test that failed before its fix.

| assumption | what happened | fix |
|---|---|---|
| pathspec reads a pattern as git does | It takes `[[:digit:]]` for other characters, so a file that the pattern named was read. Of 1,500 random ignore files, the 27 that differed from `git check-ignore` all had such a class. | The pattern is refused, as others that cannot be obeyed are. Translating the classes would need a parser of brackets. |
| Any `cc` builds every kernel | gcc 9 lacks `-mavx512bf16`, which one build needs, and so `pip wheel .` failed. 0.2.0 compiled nothing at that stage. | That build is left out. |
| A wheel's library loads on any x86 Linux | Built on Debian 12, two kernels ask for glibc 2.34. A library that does not load was given up, even with a compiler at hand. Shown with a missing symbol, and not on an older system. | It is then compiled. |
| etcd reads a revocation list in PEM | Its source since the end of 2023, which 3.6 comes from, calls Go's `ParseRevocationList` at each handshake, and drops the connection on an error. That function refused our PEM. It also refused the guide's list in DER, since openssl made it version 1. | Version 2 in DER, which both of Go's parsers take. The name stays `crl.pem`, since running members' settings have it. |
| pip looks wherever `--upgrade-from` says | It ignores a page without TLS, and the timer's unit hides `/tmp`. The fault would have shown only at the next release. | `install` refuses both. |
| The server's unit can see its program | By reading: `ProtectHome` hides an environment in a clone under `/home`, and `install` said that the service had started. | `install` refuses it. |

## What held

- etcd 3.5.16 passes the 55 tests of the registry, new certificates and revoking. No 3.6 was at hand, so none was run.
- By reading, no transaction puts a key that it also deletes.
- A range of the hub's gives the file's own bytes. A redirect to another origin keeps the range, and drops the token.
- `systemd-analyze verify` of systemd 252 finds nothing in the four units. They were not started.
- Tesseract 5.3 takes the largest and the smallest sheet that a scan can give it.
- By reading, each kernel's build is chosen by a check for its instructions, and torch's libgomp has the name that the kernels link to.

## Left as it is

- git's `?` matches a byte, and ours a letter. Git also lets `***/` and `a**/` cross folders, which its manual denies. We follow the manual.
- etcd allows 128 conditions in a transaction, so a value can have 127 parts: 31 MiB when compressed.
- Tesseract gets no `TESSDATA_PREFIX`, so it must find its data by itself, as Debian's does.

# Offices on Windows

## The problem

Most small law offices run Windows, and the client did not even import there. Its commands reach 277
modules, which made about 25 kinds of call that only Linux or POSIX has.

No Windows machine was at hand. Everything below ran in Windows' Python 3.11 and torch 2.13.0 under
Debian's Wine 8, on a busy Xeon with VNNI. `docs/windows.md` lists what has never run.

## One package

`host/linux` and `host/windows` have the same names, and `host/__init__.py` lists them. Linux's
docstrings are the contract, and `tests/test_host.py` runs on both. macOS would be a third package,
which could import most of Linux's files and signals. Servers call Linux directly, as before.

| need | on Windows | what else was weighed |
|---|---|---|
| Private files | Each is created with an access list for its owner and the system | Closing the node's whole folder is less code, but `--dir` may be a folder that others use. `mkdir(0o700)` does it only from Python 3.11.10, which has no installer. |
| Replacing a snapshot in use | It is read into anonymous memory, 4 bytes a token | A mapped file cannot be replaced. Numbered files would change what is stored, and a scratch copy fails on a full disk. |
| A folder's lock | `filelock` on a file in it | Linux keeps `flock` on the folder, which an older release beside it also takes. |
| A reader's limits, and its end with its parent | Job objects, through `pywin32` | A watchdog thread could be tested under Wine, but a parser that holds the interpreter would stop it. |
| A key for `ssl` | A private file, removed at once | OpenSSL opens it by name, twice, so a pipe will not do. |
| Long paths | The process's own flag, as Go's runtime sets it | The registry's switch needs an administrator. A `\\?\` prefix on `--data` would defeat each test of whether one folder is inside another. |
| When a file was moved | NTFS's change time | Python's `st_ctime` is the time of creation there. |

Four faults were no missing call:

- `WindowsPath` sorts without regard to case, so the same folder would give another snapshot.
- A file's name in the report had `\`, which is also how an odd character is spelt out.
- `strftime` has no `%-d`. That stopped every command at import.
- Output to a pipe was in a code page, so `preview` printed `\u27e6` for its brackets.

The first two were found by reading, and the others by running. Twelve files of existing tests were
also tried there. Each failure was the test's own use of Linux, or expected a pattern's case to
count. The tests that follow a changing folder need symbolic links, and did not run.

## The kernels

One trip's computing for phi-1.5, with two layers and 512 tokens, by `client/trial.py`. One core is
timed in processor time, and two by the clock.

| | Linux | Wine | ratio |
|---|---|---|---|
| torch's twins (bf16) under Wine, one core, one run | 0.70 s | 3.00 s | 4.3 |
| The kernels (int8), one core | 0.57, 0.57, 0.60 s | 0.67, 0.62, 0.59 s | 1.18, 1.08, 0.98 |
| The kernels, two cores | 0.30, 0.32 s | 0.33, 0.33 s | 1.12, 1.03 |

So the wheel holds them. mingw-w64 compiles the same sources, in 14 s on two cores:

- `long` has 32 bits there, and the kernels pass addresses in it. `for_windows.h` widens it, which
  leaves Linux's code as it was. Renaming would have touched 362 lines.
- torch has Intel's OpenMP there, which lacks gcc's entry points. gcc's own runtime would be a second
  set of threads, deaf to `torch.set_num_threads`. `team_windows.c` calls Intel's directly.
- gcc does not align Windows' stack for AVX, so the assembler makes every vector move unaligned.

The watcher that stops threads from spinning on shared cores (`shared-cores.md`) is libgomp's, and is
off there. What Intel's threads do beside busy programs was not measured.

## A lossy link without BBR

Windows uses CUBIC, and a program cannot choose otherwise for its socket. Downloads are not
affected, since the server sends them. `benchmarks.studies.transport full --offices 4 --seconds 45`
with `--upload-by` and `--connections` gave these seconds a step, in one run each. That is Linux's
CUBIC, and Windows' may differ.

| link | BBR | CUBIC | CUBIC on 6 connections |
|---|---|---|---|
| 46 Mbit/s, 97 ms, 0.01% | 0.21 | 0.33 | 0.23 |
| 37 Mbit/s, 82 ms, 0.16% | 0.26 | 1.96 | 0.45 |
| 28 Mbit/s, 85 ms, 0.69% | 0.35 | 3.75 | 1.00 |
| 45 Mbit/s, 252 ms, 0.81% | 0.36 | 11.25 | 2.05 |

This is the largest cost of Windows, by far. Connections help about in proportion, so the worst link
would need some 30. That means cutting each message over many connections, and as many more
handshakes and heartbeats at the servers. The other ways are a transport on UDP, which many offices'
proxies do not pass, and Windows 11's BBR2 for the whole machine, which an installer could turn on.
The first is now built: see `lossy-links-without-bbr.md`.

## Wine's own faults

| fault | in the tests |
|---|---|
| It lacks `ProcessPrng`, which Rust's libraries call | `tests/windows/install` builds a stand-in |
| It says that it made a symbolic link, and makes none, so the hub's cache was empty | `HF_HUB_DISABLE_SYMLINKS` |
| `realpath` fails past 260 characters | No test of long paths |
| pip reads a package's conditions for the machine that it runs on | uv installs the packages |

`make test-windows` took 8.5 minutes on two busy cores, and 2 GB. So `.ci/run` has only its job with a
kill, beside the other tests. With the installation, that took 3.6 minutes on one core.

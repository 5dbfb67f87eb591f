# An office's install

**Problem.** An office should need 2.3 GB in all. The detector takes 438 MB and one layer's tensors of phi-1_5 524, which leaves 1,338 for the environment.

| step, in a fresh environment with torch's CPU build | its files, MB | `preview` of three notes, s (one run) |
|---|---|---|
| Everything: the next row and the packages that it lacks | 1,606 | |
| No matplotlib or prometheus-client | 1,503 | 8.4 |
| And `--no-compile` | 1,245 | 13.4 |
| **And `check --help` once, as root** | 1,309 | 9.6 |

That is 2.27 GB in all, or 2.34 in whole blocks of the disk. The guess that servers' packages were much of it was wrong: `fetch` and `evaluate` need peft, and torch is half. Its `test` and `include` folders have 145 MB, but deleting another package's files was not thought worth that.

An extra can only add packages, and `pip install .` must give them all. A second list with `--no-deps` would fail `pip check`, and an upgrade would bring the rest back. So the build hook drops two names from the wheel's own list.

# An export deleted the user's files, and the old model before the new one was synced

**Found by** the tests of whole jobs (`export --out .` removed `config.json` and `model.safetensors.bak`) and the independent test
of the operator's tools (strace showed no fsync).

**Cause.** Files were removed by patterns of names.

**Fix.** `learning/export_folder.py`. An export lists its files with their digests, and a later one removes only those that still
match. Any other file that it would overwrite, or that `transformers` would load with it, is refused by name. The list covers old and
new files before the first move, so an export that is cut short can be made again. A config that changes is removed first and
written last, so a mixture of two jobs does not load. A list of names alone would not do: a user can save a model of their own over an export.

Nothing proves that a folder with no list is an export of 0.1.0, yet a daily export must go on working. So what looks like one is
moved to a sub-folder, never removed. A user's own fp32 model of the base's family looks the same, and is moved too.

Two leads were true and are fixed with it. A full disk in `tokenizers` is a plain `Exception`, which gave a traceback. SIGTERM left
the scratch folder: it now unwinds, and the next export clears what a SIGKILL left.

**Tests.** `test_export_folder.py`. In the first cases, the export now exits 2 with nothing lost, and syncs before it removes.

**Cost.** One more file in an export. The old and the new files are each read once for their digests. Real power loss was not tried.

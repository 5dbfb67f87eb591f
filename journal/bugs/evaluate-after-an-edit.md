# `evaluate` called trained text held out, once the folder had changed

**Found by** the independent test of the offices' side. Sixty notes each got one more line, and the office reread. All four documents that `evaluate` called held out had been trained on. It gave 3.08 for a true 4.08, and no sign of memorising.

**Cause.** It split today's folder afresh. The split depends on every document's digest, so any edit, new file or deletion can move it, with or without `--reread`.

**Fix.** An export has the snapshot's digest of each office that never reread (`snapshots`). `evaluate` makes the snapshot again, and calls text held out only if the digest is among them. Otherwise it says so, and gives one loss on all documents.

**Rejected.** Sending a digest of the held-out documents as written would let the operator test guesses at their names. A flag for rereads alone misses an edit that was never reread.

**Cost.** `held_out_loss` is null for an office that reread, for a folder that is no office's, and for an export without the field, until it is exported again. Under pseudonyms the detector reads the whole folder, whether or not it matches.
`training.json` has a new field. A fetched one holds only that office's digest, from its state folder.

**Tests.** `test_no_text_is_called_held_out_once_the_folder_has_changed` in `tests/operator/test_evaluate.py`, and a check of the fetched digest in `tests/client/test_office_commands.py`.

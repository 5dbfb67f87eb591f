# The wrong files were read

**Found by** the first independent tests of whole jobs, and those of the office's programs and the operator's tools.

| It showed as | Cause | Fix |
|---|---|---|
| Deleted notes in `#recycle` and `@Recycle` were learnt. | Only Windows' bin was known. | Folders have their own list, with file servers' bins and snapshots. Messages that a mailbox marks as deleted are left out too. |
| A matter in "Smith v.Lock" was passed over as "1 file". | Patterns for files were applied to folders. | They no longer are, and every folder that is passed over is named. |
| With `--hours`, or no server up, files added after the first start were learnt. | A snapshot needs the job's tokenizer, so reading waited for the job. | `records/early.py` reads at once, into a file with no name, and the snapshot is made from that. So does `--reread`. |
| `check` said "Ready" of a folder that had changed. | It never compared them. | It says "STALE", and names the files. |

Noting only the files' digests at the start, and skipping what had changed, was rejected: an office with one file that grows daily would teach nothing. Keeping the early text across restarts was too: it holds real names, and an office that stops its client to remove a file would still teach it. So a restart before the first snapshot reads the folder again, and a later job reads it when the office joins.

**Tests.** `test_the_text_is_that_of_the_first_start`, `test_an_office_is_told_that_its_notes_changed_and_rereads_them`, and the bins and the mailbox in `test_misread_files.py`. All three first cases hold.

**Cost.** The first reading may use the box's cores outside its hours. The search for names still waits for them. The text takes disk space once more until the servers have accepted it.

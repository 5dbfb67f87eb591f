# A run went on teaching a dealt file that was excluded

**Found by** an earlier review, and known in release 0.3.0. The run trained on the file to its end, or could not be resumed.

**Cause.** A client sees only its share, and the deal did not record which file gave which document.

**Fix.** The deal records each file's lines in `dealt/sources.msgpack`. The run judges its corpus as an office does its folder, writes the rest of each share under a new name, and excludes and empties the old one. Clients withdraw the text as any office does. A resume does the same.

**What failed.** [Judging whole documents](dealt-run-misses-a-move.md). Then acting on the guess that used to refuse a resume: the independent retest lost a file that was only edited and renamed, and taught one whose place another had taken.

**Tests.** `test_system_dealt_text.py`, and `test_a_resumed_run_loses_just_the_documents_that_no_kept_file_gave`.

**Cost.** Up to a fiftieth of a core. A few trips may leave between the exclusion and the look. A deal of an earlier release has no record, and behaves as it did.

# The record of a removal denied models that others held

**Found by** the independent test of the operator's tools. After a restore it said "It has taught no model". Of a job that was fetched and then resumed it said "no finished model". With no leader, a second `remove` took the clean retraining for withdrawn, and began it again. And the record of a Greek name of 47 letters could not be written.

**Cause.** The past was judged by the present: the surviving ledger, today's ending, today's list of offices, and a leader's status. The file's name was percent-encoded, at six bytes a letter.

**Fix.** Teachers come from the commit record, and only grow. A job with a recovery is listed as one that may have lost the office's work. Any job that ever saved may have been fetched, and by any office once its settings have changed. A folder is listed for deletion only by its latest export. The file has the office's own name, as its invite has.

**Tests.** `tests/operator/test_removal.py`: with no server up, and the restore.

**Cost.** The record says "may" more often than it need: servers do not note each fetch.

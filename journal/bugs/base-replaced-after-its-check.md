# A server trained on a base that was replaced after its check

**Found by** the independent retest of the fixes to exports and local runs. The weights were replaced by a rename while the server waited for offices. The job reported a loss of 4.18, and its export scored 5.93.

**Cause.** The folder was checked before the wait and loaded after it. An office had the same gap while it read its files.

**Fix.** Both check the fingerprint again once they have loaded the model, and exit 1 if it differs.

**Test.** `test_a_server_notices_a_base_that_was_replaced_while_it_waited`, and its twin for an office. In the first case the server now exits 1, names the folder and trains nothing.

**Cost.** Each node hashes the base once more as it starts. That was not measured.

**A later change.** Weights stay mapped, and a server opens the folder again for new settings and for a job that trains in full. So a file that was overwritten as a node ran reached its passes unnoticed. Each node now notes the files' sizes and times before it loads them, and compares them after every pass, before the result counts. It exits 1 if they differ, and checks the fingerprint at its next start. A folder that is removed harms nothing, and is let be. A private copy for each node was not built: it would double the disk that a model takes. Tests: `test_no_pass_of_a_server_counts_once_its_base_is_written`, and its twin for an office. That costs a `stat` of each file a pass, which was not timed, and a restart after a mere `touch`.

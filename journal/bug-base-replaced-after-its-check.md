# A server trained on a base that was replaced after its check

**Found by** the independent retest of the fixes to exports and local runs. The weights were replaced by a rename while the server waited for offices. The job reported a loss of 4.18, and its export scored 5.93.

**Cause.** The folder was checked before the wait and loaded after it. An office had the same gap while it read its files.

**Fix.** Both check the fingerprint again once they have loaded the model, and exit 1 if it differs.

**Test.** `test_a_server_notices_a_base_that_was_replaced_while_it_waited`, and its twin for an office. In the first case the server now exits 1, names the folder and trains nothing.

**Cost.** Each node hashes the base once more as it starts. That was not measured.

**Still open.** A later change is not noticed. A file that is overwritten in place reaches the tensors that stay mapped (`test_a_base_that_is_overwritten_in_place_does_not_reach_a_running_node`, expected to fail). By reading, a server also opens the folder again when the job's settings change, and for the starting weights of a job that trains in full. A private copy for each node, or a check of the files' sizes and times before each checkpoint, is untried for lack of time.

# `recover` goes back to checkpoints that no server has, if the servers cannot be asked

**Found by** the last check of the promises, twice. The servers had pruned the backup's checkpoints, and restarted while etcd was lost. `recover --from backup --checkpoint 3` exited 0, and `resume` ended the job as failed.
In the other run the job gave up its best checkpoint. The backup still had both.

**Cause.** A server that starts against a lost registry does not listen yet, and `recover` checks the copies only if every server answers.

**Options.** A plain refusal would block the documented restore of lost servers, which are not up either. A list of copies in a waiting server's lease covers a restart, but not a server that is down.

**Fix.** Both cases have their own. A waiting server lists its copies, and replaces its lease when they change, so that `recover` sees at once what the operator has copied in.
Whatever the folders have and no answering server does is marked as `awaited`. The tier waits for such a start, never gives up such a best, and names the path to copy. It trains on while only the best is awaited, since that needs none of its weights.

**Tests.** The old test could never pass: its server still had the checkpoint, and the second server gave no word. Its replacement prunes the copy and has both wait. It and four more cases fail on 0.2.0.

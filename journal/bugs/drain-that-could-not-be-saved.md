# A drain that could not be saved stopped training, or undid work

**Found by** the independent test of the servers. With three servers, a disk that hung as another returned stopped all training. A return with a full disk cost 30 s and then all unsaved work. `resume` did not lift
a stop that lacked a third copy.

**Cause.** A request to the leader could never be taken back. An earlier fix began no drain while a save was late, which missed a disk that failed during the drain.

**Fix.** The leader drains only while the reason holds and the checkpoint can be saved. A regrouping is put off while copies are lacking, etcd is full, or the save has taken 15 s longer than the last. A slow save
thereby gives the next more time. Only a server that is leaving still ends the generation. A stop holds for as long as the registry has it.

**Cost.** A newcomer waits for as long as nothing can be saved. A test had required that it join by a rollback, and now requires that nothing be undone.

**Tests.** `tests/protocol/test_sick_servers.py`, and `test_a_drain_whose_checkpoint_cannot_be_saved_is_given_up`.

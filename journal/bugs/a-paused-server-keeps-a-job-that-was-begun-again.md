# A server that missed a recovery trained a job whose settings were never derived

**Found by** the independent test of the operator's tools. A backup was made while job 2 gathered. The job trained, etcd was lost, and `recover --checkpoint` began it again while the server was paused. The server came back, crashed on a tensor's size, and after a restart trained with the fallback of every derived key.

**Cause.** A server gathers once and loads its layers once. It opened a generation for the unresolved job, which from then on counted as begun.

**Fix.** A server starts itself again after any step back, and when a job that it has seen resolved no longer is. The second covers a registry that is lost while the layers load.

**Test.** The two `test_a_server_starts_afresh_if_...` tests.

**Cost.** Running servers load their model again after `recover --checkpoint`. Until a job has begun, each look at the registry makes up to two more reads.

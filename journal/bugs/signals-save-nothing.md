# SIGTERM, SIGHUP and Ctrl-C through `tee` ended a run with nothing saved

**Found by** the tests of whole jobs. After SIGTERM, 0 of 101 steps were saved. Through `tee`, the run exited 141 with no model.

**Cause.** Only SIGINT asked for a stop, and only until the job's end. Writing "Stopping" to a dead pipe raised.

**Fix.** `lab/signals.py`. Each stop signal asks for a stop, until the model is exported and the summary written. Only a second
Ctrl-C leaves at once, since `timeout` and a closing terminal send theirs twice. Progress that cannot be written is dropped, and a broken
pipe asks for a stop. A Python program gets a fatal signal again once the run has saved.

Slurm and systemd signal every process. So nodes, relays and forked steps start with the signals blocked. A node takes them in a
thread, and ends only if the run sent it or the fork server got none. That thread starts in `run_node`, after the lanes have forked.

**Tests.** In `test_run.py`: `test_a_scheduler_or_a_lost_terminal_stops_a_run_as_ctrl_c_does` and
`test_a_python_program_gets_its_signal_once_the_run_has_saved`. Both first cases now exit 0 with every step saved.

**Cost.** A run's node that is sent SIGTERM by hand ends a second later. etcd unblocks the signal, so a run with `local.registry = "etcd"`
restarts its members before it can stop, and may go back to its last checkpoint. No real scheduler was tried.

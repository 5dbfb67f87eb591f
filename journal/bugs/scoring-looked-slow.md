# A server that scored, or timed itself, looked twice as slow

**Found by** the run of the main job through faults. One server sat out for 210 s as too slow, though its trips took only 1.7 times the best one's.

**Cause.** A pass that only goes forward counted as a quarter of a trip. That is right where the backward pass goes forward again. But a wide model's server keeps its graphs, and then it is half.
So a server that was scoring reported up to twice its true pace, beside others that trained, and lost its offices at three times theirs. One that sat out timed itself on the same kind of pass, and could come back only at under 1.5 times the others' pace, in place of 3.
That the run's server met just this was not traced, since its logs were not kept. The figures fit: 1.7 times two is over 3.

**Fix.** `Lanes.share_of_trip` measures such a pass against the trips that the server makes, for its pace and for its own timing.

**Tests.** `test_a_server_that_scores_looks_as_quick_as_one_that_trains` and `test_a_server_that_sits_out_times_itself_as_its_trips_would`, in `tests/server/test_lanes.py`.

**Cost.** None known. During a scoring a server now admits the trips that its true pace allows, which is up to twice as many.

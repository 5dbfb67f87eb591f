# No home, a container's memory, AMX and a truncated kernel

**Found by** the tests of whole jobs, and by reading.

| how it showed | fix | test |
|---|---|---|
| A user with no HOME crashed in `expanduser` | It is one more reason to train without the kernels | `test_a_user_with_no_home_trains_without_the_kernels` |
| Under a limit of 0.2 GiB, `check` saw the host's 90 | `client/memory.py` reads every cgroup above the process, in both versions | `test_container_memory.py` |
| AMX was chosen by the processor's flag alone | The kernel is asked for it | `test_auto_rounds_only_where_it_does_no_harm` |
| A truncated kernel gave SIGBUS | 0.2.0 had a digest already | `test_a_damaged_library_in_the_cache_is_built_again` |

A first version added the process's own memory on top of the limit, and the first case still passed the box. The limit was a mock, and no processor with AMX was at hand. **Cost.** None.

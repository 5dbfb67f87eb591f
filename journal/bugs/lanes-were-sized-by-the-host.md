# Lanes were sized by the host's memory

**Found by** the independent test of installations, from reading. A server in a small container could start a process for each core, each with a copy of the model.

**Fix.** It asks the module that already gave offices their container's limit.

**Test.** `test_free_memory_is_within_the_limit_of_any_group_above`.

**Cost.** Fewer lanes in such a container.

# A renamed project, a stray file, and tracebacks in `compare` and `plan`

**Found by** the independent tests of everyday use and of the model.

| how it showed | cause | fix |
|---|---|---|
| A renamed project could not resume | Absolute paths were compared | Contents are: the base's fingerprint, the adapter's digest and the data's files |
| `.DS_Store` in `nodes/` failed a finished run | It was read as a node | Only folders are |
| `compare` crashed when a timed sync run saved nothing | Async got `max_tokens = 0` | It keeps the limit in seconds. A curve ends at the checkpoint that its run went back to. |
| `plan` crashed on a small `server.memory_mib` | It made none of `run`'s checks | It calls `check_job` |

**Tests.** `test_a_project_is_renamed_and_gains_an_office_but_keeps_its_text_and_base`, `test_async_keeps_the_limit_in_seconds_if_sync_saved_nothing`, `test_a_comparison_from_start_to_export` and
`test_the_command_plans_from_a_size_alone`.

A rate of 100 is no sure way to diverge in a test: the built-in model often ends better than it began. All four first cases now hold.

**What stays.** 0.1.0 kept no digests of a dealt corpus, so that cannot move. A checkpoint from before a move names the old base, so `export` needs `--model` for it.
**Cost.** `plan` takes the check's few seconds.

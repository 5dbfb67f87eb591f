# The Python API in a notebook

**Found by** the independent tests of everyday use and of the model.

| how it showed | fix | test |
|---|---|---|
| `export` of a cluster raised under a running event loop | It runs in a thread of its own | `test_api_calls.py` |
| `local.link` was refused, since JSON's objects are not TOML's | Tables are written as TOML | `test_api_calls.py` |
| `compare` blamed the model with gradients off | 0.2.0 had that. Inference mode is now left too. | `test_a_comparison_from_start_to_export` |
| A pickled full job got LoRA's rate | 0.2.0 derives the rate as it is read | `test_whole_layers_get_a_lower_rate_unless_the_job_sets_one` |

**Cost.** Ctrl-C in `splitlap.export` waits for the export to end.

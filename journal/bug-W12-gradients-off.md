# W12: gradients were further off than the docs said

**Found by** the independent [checks of recorded traffic](fault-check.md), and by studies of the codec. It had four parts. **The last is open.**

| what | cause | fix | test |
|---|---|---|---|
| A bias of up to 75% past a massive activation | Tensor 1's error was in proportion to its longest rows. | 0.2.0 [codes those apart](massive-activations.md), and gives delicate models 8 bits. | `test_codec_bias.py` |
| Some gradients 31 to 48% off | With no refresh, in lockstep or from a kept graph, the error of tensor 2's four bits stayed in. | Under 6 bits every trip is refreshed, which cancels it. | `test_lockstep_drafts_if_its_output_is_too_coarse_to_use_as_it_is` |
| `precision = "bf16"` put pythia-14m's gradient 160% off | It skipped the probe. | It is probed, and a block that fails stays in fp32, with a warning. The known answer's tolerance is 5% again. | `test_bf16_is_not_used_where_it_would_ruin_the_gradients` |
| A slow server's passes join a later version than they ran on | Versions do not wait for it. | None. | `test_a_slow_servers_gradients_are_of_the_weights_that_they_are_applied_to`, expected to fail |

The check of recorded traffic has not been run again on these.

**Cost.** In lockstep, and with kept graphs, a server now sweeps the head once a trip, as overlap without graphs always did. A sweep is about a quarter of a trip on pythia-14m, and a twentieth on phi-1_5. Offices sweep less.

## The slow server

Such gradients are within K. In the simulator, with one server of three slowed tenfold, they were 8 to 41 of a job's 1,920.

We tried refusing such a pass, and having the leader wait for its second try. None was left, and three jobs took 92, 121 and 104% of their time. We did not keep it, because the whole tier then waits
for every trip that the slow server holds, which is [up to a minute](backlog.md) with large tensors, and the promise is that versions stop waiting for such a server.
Left to try: hand its accepted trips to another server, which has the same weights.

A draft's noise also does not shrink with the gradient, so on memorised text it is larger than the gradient itself. It is unbiased.

# One office held up the others

**Found by** the independent tests of whole jobs, and the simulator. The waits here are the simulator's.

| it showed as | fix | test |
|---|---|---|
| A poor link put off the first save, and was cut off | 0.2.0: no save waits for it. The first case saved after 19 s, and not 271. | `test_a_poor_link_costs_only_its_own_office_and_is_not_cut_off_while_bytes_flow` |
| A large office's dip stopped the tier | 0.2.0: the others may lead the plan. A pause of 9 s stops them for 3 s. | `test_a_large_offices_pause_does_not_stop_the_small_ones` |
| One slow checkpoint put off the next tenfold | The interval follows the quicker of the last two. | `test_one_slow_checkpoint_does_not_put_off_the_next` |
| A hung office stopped all for 32 s in sync mode, and for 26 s with a small budget | When a server has had no result for 5 s, an office gets a third of its patience: at least 10 s, and twice its own usual time. The waits are 12 s and 6 s. | `test_all_wait_about_ten_seconds_for_an_office_that_hangs` |

With K of 1 and 4, ten timings each gave at most 6.5 s before this change. Shortening the patience only while the budget was full did not cure the small budget.

**Before the first result.** An office that hung then got its whole patience, since a slow box's first pass looked the same. Now an office times one trip on made-up tokens as it loads its layers, and each `Hello`
says how long it computes, with each kind of work as long as it last took. So the short patience holds from the start, and a box that was cut off for a slow step gets longer next time.
On real nodes (pythia-14m, three offices, sync, one made to hang in its first pass) the others waited 31.5 s, and now wait 11.3. The tests are the third case above, `test_a_slow_boxs_first_trip_is_not_taken_for_a_hang` and
`test_an_office_says_how_long_it_computes_and_counts_a_step_that_was_slow`. Large tensors still add their time on a slow link.

**Cost.** An office that stalls for 10 s while its server has no other work sends its trips again. An office starts one trip's computing later, and `Hello` has one more field.

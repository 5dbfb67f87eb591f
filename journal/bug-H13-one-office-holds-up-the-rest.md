# H13: one office held up the others

**Found by** the independent tests of whole jobs, and the simulator. The waits here are the simulator's.

| it showed as | fix | test |
|---|---|---|
| A poor link put off the first save, and was cut off | 0.2.0: no save waits for it. The first case saved after 19 s, and not 271. | `test_a_poor_link_costs_only_its_own_office_and_is_not_cut_off_while_bytes_flow` |
| A large office's dip stopped the tier | 0.2.0: the others may lead the plan. A pause of 9 s stops them for 3 s. | `test_a_large_offices_pause_does_not_stop_the_small_ones` |
| One slow checkpoint put off the next tenfold | The interval follows the quicker of the last two. | `test_one_slow_checkpoint_does_not_put_off_the_next` |
| A hung office stopped all for 32 s in sync mode, and for 26 s with a small budget | When a server has had no result for 5 s, an office gets a third of its patience: at least 10 s, and twice its own usual time. The waits are 12 s and 6 s. | `test_all_wait_about_ten_seconds_for_an_office_that_hangs` |

With K of 1 and 4, ten timings each gave at most 6.5 s before this change. Shortening the patience only while the budget was full did not cure the small budget.

**Still open.** An office that hangs before its first result on a connection gets its whole patience, 31 s in sync mode. That is the test's third case. A slow box's first pass looks the same, and five
such cuts end an office. The speed in an office's introduction is no guide: it is measured only if the cut is to be chosen, and a first pass also warms up. One early cut that does not count was rejected on paper, since it would cut off a healthy slow box in every generation, to save 20 s after a rare hang. Left to try: a timed pass before each `Hello`. Large tensors also add their time on a slow link to either patience.

**Cost.** An office that stalls for 10 s while its server has no other work sends its trips again.

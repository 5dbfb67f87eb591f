# Five small holes

**Found by** earlier reviews and tests.

| hole | now | test |
|---|---|---|
| etcd over `http://` beyond loopback | Refused since 0.2.0 | `test_etcd_without_tls_is_refused_beyond_loopback` |
| An invite that was used only for `fetch` showed as unused | Since 0.2.0 `status` shows when and from where it enrolled, and `invite` needs `--replace` | `test_an_invite_that_is_only_used_to_ask_shows_as_used` |
| `jinja2` before 3.1.6 | 3.1.6 is required | None: the installer enforces it |
| `status --serve` has no login | Unchanged. It listens on loopback unless told otherwise. | |
| An office overstates its text | It is believed as far as it delivers | `test_an_office_that_overstates_its_text_does_not_hold_the_others_back` |

**The overstated text.** The data plan makes all offices end together, so one that claims a billion micro-batches leaves the others about two each. In the simulator it made 99 updates
to their 2. A really large office looks the same, and is meant to set the pace: letting the others finish early is how one office took over the model.

**Tried:** pacing the others as if no office had more than four times all their text together. In the simulator they then made 12 updates to its 47, and not 2 to 48. It was not kept:

- With honest offices of 1,000 and 50 micro-batches, the small one ran dry at 23% of the job, and not at 96%. Running dry early [halved the gain](../data-plan.md) of real jobs. Any factor does that to the honest jobs beyond it, and refusing such an office ends them.
- The false claim still kept the job from ending, and its rate from falling. The others only spent their text in a mix that the operator would not want.

**Kept: belief that grows with the work delivered** (`protocol/leader/claims.py`). The plan believes four times the others' text at first, and four more micro-batches for each one that is trained.
What is believed to be left then never reaches zero before the claim does, which was the fixed cap's fault. It changes nothing unless one office claims over 80% of the text.

| in the simulator | every claim believed | now |
|---|---|---|
| Claims of 2³⁰, 200 and 200. Updates of the first and of one other, in 30 s | 48 and 2 | 48 and 7 |
| The same in 600 s | 1,035 and 2 | 1,036 and 53 |
| Honest offices of 1,000 and 50. Where the small one ends, and its trips in the job's second half | 96%, 24 | 96%, 20 |
| Honest offices of 5,000 and 50 | 96%, 24 | 94%, 14 |

The last row is the price: beside an office with 99% of the text, the others' comes somewhat early. Its effect on a real model's loss was not measured.
With a growth of one and not four, that office would have about 4 trips in the second half, by arithmetic.

No cure is possible while the office goes on delivering: servers see just what a large office would send, and ending the job would lose that one's text.
So a false claim still keeps the job from ending and its rate from falling, and two offices that both overstate vouch for each other. `status` shows their sizes, `revoke` removes them, and a limit
paces the others without them (`test_a_limit_bounds_what_an_overstated_text_costs_the_others`).

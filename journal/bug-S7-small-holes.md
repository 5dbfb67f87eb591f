# S7: five small holes

**Found by** earlier reviews and tests.

| hole | now | test |
|---|---|---|
| etcd over `http://` beyond loopback | Refused since 0.2.0 | `test_etcd_without_tls_is_refused_beyond_loopback` |
| An invite that was used only for `fetch` showed as unused | Since 0.2.0 `status` shows when and from where it enrolled, and `invite` needs `--replace` | `test_an_invite_that_is_only_used_to_ask_shows_as_used` |
| `jinja2` before 3.1.6 | 3.1.6 is required | None: the installer enforces it |
| `status --serve` has no login | Unchanged. It listens on loopback unless told otherwise. | |
| An office overstates its text | **Open** | `test_an_office_that_overstates_its_text_does_not_hold_the_others_back` |

**The open one.** The data plan makes all offices end together, so one that claims a billion micro-batches leaves the others about two each. In the simulator it made 99 updates
to their 2. A really large office looks the same, and is meant to set the pace: letting the others finish early is how one office took over the model.

**Tried:** pacing the others as if no office had more than four times all their text together. In the simulator they then made 12 updates to its 47, and not 2 to 48. It was not kept:

- With honest offices of 1,000 and 50 micro-batches, the small one ran dry at 23% of the job, and not at 96%. Running dry early [halved the gain](data-plan.md) of real jobs. Any factor does that to the honest jobs beyond it, and refusing such an office ends them.
- The false claim still kept the job from ending, and its rate from falling. The others only spent their text in a mix that the operator would not want.

So only the operator can bound a claim. `status` shows its size, `revoke` removes it, and a limit paces the others without it (`test_a_limit_bounds_what_an_overstated_text_costs_the_others`).

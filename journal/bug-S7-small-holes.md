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
to their 2. No cure was built. A really large office looks the same, and is meant to set the pace: letting the others finish early is how one office took over the model.
The operator sees its size in `status`, and can revoke it. Left to try: let no claim count for more than all the others' together, times a stated factor, and refuse a larger office with the reason.

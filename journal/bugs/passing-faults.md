# A passing fault ended a node for good

**Found by** the independent tests of the office's programs and of whole jobs.

| fault | cause and fix | test |
|---|---|---|
| A firewall's TLS alert | It was taken for the server's refusal. An alert now counts only once the server has shown its certificate, after which TLS 1.3 authenticates it. | `test_an_alert_from_a_stranger_is_no_refusal` |
| A revoked server's refusal | An office now asks who is revoked before it gives up. | `test_a_revoked_server_cannot_turn_an_office_away` |
| 503 or 429 from the hub | Since 0.2.0 it is tried again, and then exits 1. | `test_a_busy_hub_is_tried_again_and_is_never_the_users_mistake` |
| One server's wrong clock | Since 0.2.0 the office passes it over. | `test_an_office_passes_over_a_server_whose_clock_is_far_behind` |
| One server's wrong `--model` | Since 0.2.0 it names the job's model to offices, and exits itself. | `tests/server/test_wrong_model.py` |

The cases of the wrong model and of the firewall hold. No cost.

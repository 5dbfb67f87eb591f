# A missed SIGTERM, a silent address, and gloo's thread

**Found by** earlier tests, and by reading.

| it showed as | cause and fix | test |
|---|---|---|
| A node missed its cancellation | Python 3.11's `wait_for` returns a result that arrives together with it. 0.2.0 had mended the office. The server's two uses are now `asyncio.timeout` too, and none is left. | `tests/server/test_cancellation.py` |
| A silent IPv6 address hung an office | Since 0.2.0 a host's addresses are tried 0.25 s apart. | `test_a_silent_address_does_not_hold_up_the_next` |
| gloo's thread aborted a server as it exited | 0.2.0 has no gloo. | `test_generations_leak_no_members_threads_sockets_or_tasks` |

No cost.

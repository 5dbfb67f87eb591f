# Three slips of installed nodes

**Found by** the independent tests of installation, from reading.

| what happened | fix | test |
|---|---|---|
| Debian maps a machine's own name to 127.0.1.1, so its server listened where nobody could call | Such a name binds every address | `test_a_machines_own_name_is_not_bound_on_loopback_alone` |
| `install` passed on a SOCKS `https_proxy`, on which the service then exited for good | It checks the proxy by the client's own code | `test_a_proxy_that_the_client_would_refuse_installs_nothing` |
| Two offices' timers could build and clear one release at once | Each locks the installation | `test_the_timers_of_one_box_take_turns` |

**Cost.** A box gets the timer's lock only when `install` is run again.

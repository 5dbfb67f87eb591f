# H20, in part: downloads ignored `--proxy` and `--max-mbps`

**Found by** an earlier test of an office's deployment. **Cause:** the hub's client has connections of its own.

**Fix.** 0.2.0 had passed the proxy on (`test_the_proxy_of_an_office_covers_its_downloads`). Now that client's responses are also read at the capped rate, all together, and Xet, which cannot be paced,
is off (`test_the_cap_of_an_office_covers_its_downloads`). Getting everything from the servers was rejected: an office could then not start before them.

`no_proxy` ignored an entry with a port, and now obeys it (`test_no_proxy_may_name_a_port`). It takes no range of addresses, as in Python's own library.

**Cost.** With a cap, downloads are as slow as it says. Each connection has the cap to itself, and a download's first megabytes may fill the kernel's buffer faster.

**Not checked.** Training was seen to starve an office's other uploads. The pacer that was blamed [is gone](what-stays.md), and without it a rival upload got 44 to 55% of the link in
[the study](transport.md). That needs an idle machine, and was not run again. It is in the README's known issues.
No quick test that fails every time is possible: the share is a race between two of the kernel's congestion controls in real time, which the simulator does not model, and the last measure showed no starving.
Left to try: a rival upload beside a real office on a shallow and on a deep queue, on an idle machine.

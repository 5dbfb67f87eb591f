# Downloads ignored `--proxy` and `--max-mbps`

**Found by** an earlier test of an office's deployment. **Cause:** the hub's client has connections of its own.

**Fix.** 0.2.0 had passed the proxy on (`test_the_proxy_of_an_office_covers_its_downloads`). Now that client's responses are also read at the capped rate, all together, and Xet, which cannot be paced,
is off (`test_the_cap_of_an_office_covers_its_downloads`). Getting everything from the servers was rejected: an office could then not start before them.

`no_proxy` ignored an entry with a port, and now obeys it (`test_no_proxy_may_name_a_port`). It takes no range of addresses, as in Python's own library.

**Cost.** With a cap, downloads are as slow as it says. Each connection has the cap to itself, and a download's first megabytes may fill the kernel's buffer faster.

Training also [starved an office's other uploads](starved-uploads.md).

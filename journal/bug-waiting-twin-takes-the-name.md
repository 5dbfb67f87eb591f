# A waiting twin took a paused server's name for good

**Found by** the independent retest of credentials and links. A second machine waited with a server's invite. The real server was paused for 10 s, and lost its name to a machine that nobody could reach. With one server the job ended as failed, though no file was lost.

**Cause.** The name went to whoever found its lease free.

**Fix.** A process that has found the name taken waits until it is free, and until a call to the invite's address reaches that very process. Without that it waits until the name has been free for five minutes, since some routers let no machine call its own outer address. A process whose invite has ended now exits 2, and does not wait.

**Tests.** `tests/server/test_twin_servers.py`. In the first case, with one server, the real one now keeps its name and goes on saving.

**Cost.** Behind such a router, a server that starts while another process still has its name waits five minutes, or until it is started again.

**Still open.** A twin that starts while the real server is down, or outwaits it, keeps the name until it is stopped (`test_the_machine_at_the_address_gets_its_name_back_from_a_twin`). Letting the machine at the address take the name by force
was rejected: two machines with one host name may each reach themselves, and would push each other out for ever. Left to try: let another server say which of the two it reaches.

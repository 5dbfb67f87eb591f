# A waiting twin took a paused server's name for good

**Found by** the independent retest of credentials and links. A second machine waited with a server's invite. The real server was paused for 10 s, and lost its name to a machine that nobody could reach. With one server the job ended as failed, though no file was lost.

**Cause.** The name went to whoever found its lease free.

**Fix.** A process that has found the name taken waits until it is free, and until a call to the invite's address reaches that very process. Without that it waits until the name has been free for five minutes, since some routers let no machine call its own outer address. A process whose invite has ended now exits 2, and does not wait.

**Tests.** `tests/server/test_twin_servers.py`. In the first case, with one server, the real one now keeps its name and goes on saving.

**Cost.** Behind such a router, a server that starts while another process still has its name waits five minutes, or until it is started again.

## A twin that came first

One that started while the real server was down, or outwaited it, kept the name until it was stopped. Now a waiting process that the address leads to
holds a claim in the registry. A running server that sees a claim calls its own address, and exits if another process, or none, answers.
Taking the name by force was rejected: two machines with one host name may each reach themselves, and would push each other out for ever.

The test is `test_the_machine_at_the_address_gets_its_name_back_from_a_twin`. On separate processes the real server had its name back 2 s after it began to wait,
and the restarted twin waited. It costs each server one more read of the registry every 3 s.

While a twin is the only server, its empty folder ends the job as failed, as a lost disk would. Nothing is lost, and `resume` went on from the last checkpoint.
A real server that cannot call its own address makes no claim, so there the twin must still be stopped.

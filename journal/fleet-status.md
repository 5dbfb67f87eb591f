# "Is my box working?"

## The problem

An office on an old release, one with other data and one with an expired certificate all showed as "absent", and no server logged a refusal. A dead server
vanished from the list. The leader made the whole status, and it only ever hears of offices that get as far as a session.

## Where the facts live

These were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| Servers report refusals to the leader | There is no leader while a job gathers, between jobs or with the tier down, which is when an operator looks. The facts would die with a generation. |
| In the roster | Every server copies the roster to its disk on each change, and its entries may only move forwards. |
| One registry entry for each server, with all its offices | Each change would rewrite all of them, and readers would have to order entries by clocks that may be weeks apart. |
| **One entry for each node, joined with the status by the reader** | Chosen. At 400 offices on SQLite the join took 0.09 s, and the page and the metrics 0.05 s each, on a loaded machine. |

An entry that only says "still there" is written once a minute. Whether an office is connected now is never stored: its entry names the server's process, and counts only while that
process holds its lease. So a server's crash leaves nothing to clean up.

Python's TLS does not give the certificate that it has refused. So `expired` is worked out from the dates of the invite and of the last certificate seen, which also works for a box that is off, and lets the alert come beforehand.

An office that was started outside its hours never called at all, and looked broken. It now calls once to give its hours.

## Each office's loss before training

The first evaluation covers only those who are there, and only a sample if the budget is tight. Scoring each newcomer as it joins would keep the untrained weights in every server's memory, and scoring at the
office needs the whole model there. So those who missed it score the untrained weights just before the last evaluation. On pythia-14m a late office got 3.7055 that way, and 3.7048 when it was on time.

## What was tried by hand

Two servers and nine offices of the built-in model, by `init`, `server` and `client`. One office ran release 0.1.0, one came back with other files, one had a certificate made to last 90 s, one was revoked, one sent a fixed
gradient, one slept, and one only ran `fetch`. `status` gave the right cause for each. Prometheus 2.42 scraped it, and fired for the killed server, the paused, refused and expired offices, no leader, and the page being down.
The rules for a failed job, a stall and a late save have fired only in `promtool`.

That trial found one fault: with no leader, the list of boxes came under "0% done, checkpoint 0", which read as lost work.

# A waiting server stopped saying why, and `recover` could miss it

**Found by** the independent retest of the recovery's fixes, and shown again with two servers and one etcd.

1. A server that started while etcd was down logged that, and nothing when etcd came back empty. It logged every 60th try, and a try had grown to 18 s.
2. Its word for `recover` was missing from the empty etcd for the first 17 s, and then for 1 s in each try, while it waited for a paused peer.
3. A running server logged a lost registry once, and not when it was lost a second time.

**Cause.** The word was given by a look at the registry, and renewed between looks only if it was there. Reasons were logged by count, or only if they differed from the last one ever.

**Fix.** While a server waits to start, a task of its own gives the word to an empty registry each second, from its folder. Starting or running, a server logs each new reason at once, and repeats it each minute.

**Tests.** `tests/server/test_reasons.py`, and `test_a_server_keeps_its_word_on_an_empty_etcd_while_it_asks_for_another`. The warning that `keep_telling` was never awaited came from a test's stand-in for `first_of`.

**Cost.** A waiting server makes up to four more calls to etcd a second.

# A leader took a sound etcd for a restored one, and then heard no more orders

**Found by** CI: `test_one_sick_server` failed now and then, since a leader with a hung disk never obeyed `stop`. The review of the known bugs made it certain, by delaying etcd's first answer of each look by 0.5 s.

**Causes.**

1. A look's first read brings the commit record too. The server compared that with what it knew *after* the read, which could be its own newer commit. So the registry seemed to have lost work.
2. The report of that lists the server's copies, on the one thread that looks at the registry. With a hung disk that never ended.
3. A look that hangs does not fail, so it named no obstacle, and only an obstacle cut a server off. It renewed its lease from another thread, and led on.

**Fix.** A read is compared only with what was known before it was sent. The listing runs on the disk's thread, and a report goes out without it if it is late: a recovery already takes a report with no list for "not heard". And a view that is 12 s old cuts its server off, whatever the reason.

**Tests.** `test_slow_answers.py`: the overtaking commit, and the hung disk. `test_failover.py`: the look that hangs.

**Cost.** A server whose looks take over 12 s, while the others' do not, now leaves as if it had lost the registry. It already let its offices go.

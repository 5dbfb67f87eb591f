# An office's strands used up a proxy's connections (O4)

**Found by** the independent test of offices. Behind a limit of 20, `leave` failed three times of three.

**Cause.** A refusal only put off the next try.

**Fix.** After a refusal the office closes half of its strands. It tries for more a minute later, since a refusal may pass.

**Test.** `test_an_office_that_reaches_a_limit_of_connections_leaves_some_free`.

**Cost.** Behind such a proxy, a lossy link has half as many strands.

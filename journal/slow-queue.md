# A trip that ages in a server's own queue

A slow server now gets [a ration of slots](bugs/gradients-off.md#the-slow-server), and no longer runs each gradient as it returns. The rule below stands.

## The problem

Versions do not wait for a slow server. So its accepted trips aged past K in its queue, or during their own backward pass, and were
dropped as stale: 27 to 36 of them in the simulator, with one server of four slowed 30 times and a batch of 16, and none in a clean run.
Each drop was reported, but the promise is that an overloaded server drops nothing that it has accepted.

## The rule

A trip is stale only if more than K versions passed between its Output and its Gradient. Any other trip that gets too old has its
forward pass again. The referee counts those versions for itself, and fails a run that drops a trip which came back in time.

A server may be so slow that no pass ends within K versions. So the leader waits for a trip on its second try, even at a slow server.

## Options

Seconds to the last update, for three seeds: 24 offices, 4 servers, and one slowed 30 times from the fifth second.

| | 5 ms a pass | 20 ms a pass | drops |
|---|---|---|---|
| No slow server | 17.4-17.8 | 52.7-53.5 | 0 |
| Drop, as released | 22.0-22.9 | 66.6-66.9 | 27-36 |
| Start the trip again: a new Output, and a new Gradient | 28.7-30.8 | 89.4-93.4 | 0 |
| **Count the refresh as the new forward pass** | 24.9-25.9 | 68.5-70.0 | 0 |
| The same, in passes of one trip | 24.8-25.8 | 68.6-68.9 | 0 |

The refresh already runs the forward pass on the current weights, and gives their exact gradient whatever the age of tensor 3. So a
slow server dates a trip from the start of its backward pass, and asks nothing more of the office. Starting again needs two passes and a
round trip inside K versions, so the whole tier keeps waiting. It remains the way for `correction = "precondition"` and `"none"`, which have no refresh.
Passes of one trip bought nothing, and were not kept.

Keeping the promise costs about 3 s for each such slowdown here. Before, a dropped trip simply moved to a quicker server with its office.

## What we got wrong

A slow server is offered no slots, so its trips took theirs by expiring. That was harmless while they were about to be dropped anyway. With no
drops the server stood idle between passes, and its last trip ended after 60.2 s, which failed a test. It now runs each gradient as it returns, and ends after 51 s.

The referee first counted a version when its close was carried out, and the server when it was read. One seed in several thousand, with a paused server,
fell between the two. Both now count it when it is read. A server cannot see how long a Gradient lay unread in its socket, but the tier
cannot go on without that server either, so at most one version is wrongly put down to the office.

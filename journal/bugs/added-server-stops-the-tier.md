# One added server stopped a healthy tier

**Found by** the independent test of the server tier: a newcomer behind a firewall that rejects, at a forwarded address, or with a small MTU.

**Cause.** A knock tried only TCP on the main port, so it passed where the exchange of gradients could not. 0.2.0 had moved the exchange to that port, which cured the firewall, and
let a server sit out if it twice failed to dial the others. By reading, two holes were left. Only the dialler was blamed, so a bad newcomer whose name sorts first
would put out all the good followers. And a link that carries a handshake but no full packet failed later, in the exchange, with nobody blamed.

**Fix.** A knock is now a real connection, checks the peer's name, and sends 32 KiB each way. The leader's request and its answer are as large, which tests that link. On a tie the newcomer sits out, and not a member.

**Tests.** `test_a_knock_finds_each_door_through_which_no_gradient_would_pass`, which replaces one that knocked at a bare socket, and `test_a_newcomer_sits_out_rather_than_a_member`.

**The cases.** The firewall's held on 0.2.0 (19 commits). After the fix the forwarded address gave 18 commits, and the small MTU 22, with no regrouping and the newcomer named in `status`.
They must now reach etcd through a relay on loopback, and must not wait for a regrouping that no longer comes.

**Cost.** At each regrouping every follower makes a handshake with every other. It was not timed. While such a newcomer is up, any regrouping takes 6 s longer. A server whose loop stands still for 6 s fails a knock, and joins at the next.

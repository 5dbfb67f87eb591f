# With many offices, one death lost anchors

**Found by** the independent test of the limits. With room for five anchors an office, one death left 6 of 24 offices with none, and the model was withheld. For a 1.3B model on 16 servers that began at about 1,200 offices, or 650 at two sites.

| cause | fix |
|---|---|
| Spares got what a server's own anchors left of the room, which was nothing. | The office with most gives way, be its anchors spares or not. Only a last original comes before a last spare. |
| Every server of a site chose the same heir. | Each takes the one with its own rank at the next site. |
| `submit` and `plan` took a budget with room for one anchor an office. | They want room for its spare too. |
| A spare stayed where it was when its giver restarted or changed heirs. With equal shares, such third copies would cost the originals their room. | Once an heir has taken any, the giver tells the other servers, which drop theirs unless those are newer. A server of 0.5.0 reads that as an empty offer. |
| A server that stopped gave its last office to every heir at once: 15 copies of up to 512 MB. | An office goes to a second heir only when the first has failed, or has had half of the 8 s. |

**On real nodes,** that case then lost no office, and nor did the loss of a site of 8 servers among 16, with 48 offices. One run each.

**Not chosen.** Half of the room for spares, always: while all offices work there are none, and half would lie idle. Spreading one server's spares over all others, by a hash of the office: every server would dial every other each 5 s.

**Cost.** Beyond about 675 offices on 16 servers, an idle office keeps fewer anchors than before: by arithmetic 4 and not 8 at 1,350. A server dials each of the others once, whenever offices have fallen idle.

**Left.** A death gives its heir three shares for a while, so offices there keep a third fewer. `init` does not check the budget, since nobody is enrolled yet.

**Tests.** `tests/server/test_heirs.py`, `test_a_full_server_shares_its_room_between_its_own_offices_and_spares` and `test_so_is_one_with_no_room_for_spares`.

## In a stopped job

**Found by** the independent test of the core. Servers of a stopped job were killed and restarted in turn, half a minute apart. Only a leader called spares up, so the first death left one copy, and the next took that.

**Fix.** While no generation runs, a spare whose giver has made no offer in three looks becomes an original, and so gets a spare of its own. That case then had 8 anchors in 33 trips, where it had none. Two deaths within about 25 s can still lose both.

**Test.** `test_a_stopped_job_copies_a_spare_again_once_its_giver_has_died`.

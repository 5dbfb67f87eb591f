# Inviting again ejected a working office

**Found by** the first independent tests of whole jobs. Repeating an `invite` line, to add one name, shut out every office on it. And once a stranger had trained with an invite, the rightful office was refused for "other data" for good.

**Cause.** A new invite ends the old one, and nothing asked whether that was in use. A name's ledger is tied to the digest of the first text that joined under it.

**Fix.** `invite` writes nothing if any name's invite is in use, unless it is given `--replace`. The rightful office is told to start with `--reread-all`, which withdraws the rest of the stranger's text and adds all of its own. That takes its word, since neither side can tell a stranger from an office that lost its disk, whose text would be learnt twice.

**Tests.** `test_a_repeated_invite_line_leaves_an_enrolled_office_in` and `test_the_rightful_office_teaches_all_its_text_after_a_stranger`. In the first case the office goes on training.

**Cost.** One option. What the model learnt from a stranger stays.

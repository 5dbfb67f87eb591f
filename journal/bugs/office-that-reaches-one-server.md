# An office that reached only one server never trained

**Found by** the review of [the fix for revoked servers](revoked-server-with-no-witness.md). `status` called the office absent, and the job could end without its text.

**Cause.** The office needed a second server's word, and could get it only by dialling that server.

**Fix.** If only one server answers, the office sends it a random challenge. That server passes it to another, which reads the registry and signs that the caller is still on the roster.
A revoked server can get no such word, and an old one does not fit the challenge. An office that still lacks one is shown with that reason.

**Not chosen.** A signed date: clocks may differ by weeks.

**Cost.** Two handshakes and a read of the registry a minute, for such an office alone. Servers of 0.3.0 neither pass a challenge on nor sign one.

**Tests.** `test_an_only_server_is_trusted_while_another_vouches_for_it` and `test_no_voucher_counts_but_a_fresh_one_by_another_server`.

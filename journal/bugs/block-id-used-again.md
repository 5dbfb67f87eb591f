# After a restore, one block id could name two blocks

- **Found by** reading, during the work on exports.
- **Cause.** A block's id is its generation and its count of merges. A restored registry uses both again, and a server
  takes an office's word that it has a block. The office would then train on other weights than the rest.
- **What held.** `recover` changes `resumed_at`, and an office that is greeted with a new one forgets its blocks.
- **Fix.** Two ways round that were left. An office that was greeted before the recovery, and says hello after it, is now
  hung up on and greeted again. And servers that [go on from an outdated registry](saved-past-lost-work.md) change no
  `resumed_at`. So each generation has a random mark, and a `Welcome` lists the last 16. An office whose last mark is
  not among them starts afresh.
- **Weighed.** A new `resumed_at` at each cold start. Offices would then no longer refuse servers that are behind.
- **Tests.** `tests/server/test_upkeep.py`: `test_an_office_that_was_greeted_before_a_recovery_is_greeted_again` and
  `test_an_office_starts_afresh_if_a_generations_number_is_used_again`. Neither was shown with separate processes.
- **Cost.** Up to 150 bytes in a `Welcome`. An office that missed 16 generations loads its model again.

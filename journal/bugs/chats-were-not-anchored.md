# An office with notes was held on few of its chats

**Found by** asking why a round for one office undid the answers of others with like questions, whatever the anchors' weight. Sharpening the targets of "chats" cured that, but cost prose 0.11 nats, so those could not all be chats.

**Cause.** Servers asked for the indices that an office's chats have in a round, which are the first few. They asked for them in the first epoch, which is shuffled.
So "all of its chats" were its first micro-batches, of any kind. With 3% chats, an office was held on about 3% of them. A pupil's "prose" had chats in it, so it was held to its own wrong answers.
Offices that have only chats, as in most tests, were not affected.

**Fix.** An office's `Hello` names the micro-batches of its first epoch that have chats, in up to 1,024 ranges. A server sees where chats begin in every trip anyway.

**Test.** `test_an_office_names_the_micro_batches_of_its_first_epoch_that_have_chats`. [The page on cheaper rounds](../cheaper-rounds.md) has the runs.

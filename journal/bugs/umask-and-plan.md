# Exports' modes, and `plan`

**Found by** the independent test of everyday use, and the plan's own check.

**The umask.** safetensors writes mode 0600. 0.2.0 had fixed it (`test_an_export_has_a_card_and_one_mode_and_spares_the_users_readme`), and the first case holds.

**Chats.** `plan` counts learnt tokens, as `run` and `train.max_tokens` do, and the manual now says so. Times and traffic go by micro-batches, and were right. The time for
pseudonyms went by the answers alone, and now covers whole micro-batches (`test_the_command_plans_from_a_size_alone`).

**Traffic** left out the timing of each link, 13 to 19% of a small job. It is now counted by the probe's own rules (`test_a_small_jobs_traffic_has_what_an_office_sends_to_time_its_link`), and was within 3% in six runs.

**Time.** The plan had missed its 20%, by 39% on one short job (`plan.md`). That did not come back: the same three cases were 2 to 10% too hopeful, one run of each mode on four shared cores. Nothing was changed for it, so its cause is unknown.

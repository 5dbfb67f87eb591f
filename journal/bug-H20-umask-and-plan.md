# H20, in part: exports' modes, and `plan`

**Found by** the independent test of everyday use, and the plan's own check.

**The umask.** safetensors writes mode 0600. 0.2.0 had fixed it (`test_an_export_has_a_card_and_one_mode_and_spares_the_users_readme`), and the first case holds.

**Chats.** `plan` counts learnt tokens, as `run` and `train.max_tokens` do, and the manual now says so. Times and traffic go by micro-batches, and were right. The time for
pseudonyms went by the answers alone, and now covers whole micro-batches (`test_the_command_plans_from_a_size_alone`).

**Still open.** The plan misses its 20%: by 39% on one short job (`plan.md`). That was not tried again, since it needs an idle machine. Its traffic also leaves out the
timing of each link, which `test_a_small_jobs_traffic_has_what_an_office_sends_to_time_its_link` shows, expected to fail. No test can assert the time. Next: add the probe's
bytes, and find where `narrow-links` spends its first seconds.

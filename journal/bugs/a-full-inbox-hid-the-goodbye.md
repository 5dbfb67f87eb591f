# A channel did not hear its peer's goodbye after a large last message

- **Found by** CI, where a test of braids through a proxy failed once on a busy machine.
- **Showed as** "Broken pipe" in place of "finished", after the sender had waited 20 s. No byte was lost or changed.
- **Cause.** A channel stops reading while its inbox is full, and went on only when a `receive` found the inbox empty. If the last message emptied it, and nobody called again, it read nothing more.
- **Fix** (`wire/channel.py`). It goes on as soon as the inbox is empty.
- **Test.** `test_a_reader_that_has_emptied_a_full_inbox_hears_the_goodbye` in `tests/wire/test_channel.py`. With six copies on three cores, the braid's case had failed in five within seven tries. It then passed 90 times.
- **Cost.** None.

# Open WebUI's edits and markup were taken for the model's answer (W11)

**Found by** the independent test of offices, and a trial of public bug reports. A lawyer's correction was taught as the bad answer, and a tool's result, in HTML, as the model's words.

**Cause.** The front end keeps a thumb when its answer is edited or copied. Only one kind of block was known, and only at the start.

**Fix.** Such an answer is left out and named, since the export does not say whether the thumb or the edit came first. Blocks become the items that later releases list under `output`, and one function turns those into calls, results and reasoning. The calls are only read, since the export lacks the tools.

**Test.** `test_a_thumb_down_does_not_pass_to_the_words_that_replace_its_answer`, `test_what_open_webui_shows_of_tools_and_thoughts_is_not_the_answer`. The exports were written by hand, and no front end was run.

**Cost.** An edited answer gives no pair. A chat with another kind of block is skipped and named.

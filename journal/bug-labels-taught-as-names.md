# A label in an answer was taught as a random name

**Found by** the independent test of the model. **Fixed for one word in lower case, and open for others.**

An office's answers were eight colours. Every "green", "black" and "white" became a name, each time another, and pythia-14m gave 19 of 40 answers where plain training gave all.

**Cause.** The detector reads each message alone, and takes such a word with nothing around it for a surname.

**Fix.** The detector has no say on an answer that is one ordinary word in lower case, after a question that has capitals and asks for no name. It still goes if it is listed, or is a name elsewhere in its chat.
The same job then gave 31 of 40, as it does with names kept, in one run each.

**Open.** "Amber", "Grant" and "ISO" are still replaced. With a capital, "Green" is as likely to answer "Which solicitor has it?", so keeping it would teach real names.

**Tests.** `test_an_answer_of_one_ordinary_word_stays_unless_it_is_a_name`. `test_a_label_with_a_capital_stays` is expected to fail.

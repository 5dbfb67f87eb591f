# A label in an answer was taught as a random name

**Found by** the independent test of the model. Later cured for [closed sets](../labels-and-names.md).

An office's answers were eight colours. Every "green", "black" and "white" became a name, each time another, and pythia-14m gave 19 of 40 answers where plain training gave all.

**Cause.** The detector reads each message alone, and takes such a word with nothing around it for a surname.

**Tried, and undone.** The detector was given no say on an answer that is one ordinary word in lower case, after a question that has capitals and asks for no name.
The same job then gave 31 of 40, as it does with names kept, in one run each.
But the independent retest of the readers found real names kept: "What is the client's son called?" taught "jack". No list of words tells every question about a person, and a leak is the worse fault.

**Not tried.** "Amber", "Grant" and "ISO" are still replaced. With a capital, "Green" is as likely to answer "Which solicitor has it?", so keeping it would teach real names.

**Tests.** `test_a_name_goes_though_it_is_a_whole_answer_in_lower_case`.

# A birth stayed real in a reply to a quoted question (KS4)

**Found by** trying the known case the other way round. "It is 03/10/1971" stayed real above "> What is her date of birth?", in three of three shapes of reply.

**Cause.** A message and what it quotes are learnt as two documents, so the search never saw the question.

**Fix.** Each message is labelled with what the one that it quotes says of a birth, as a form's field is. If that asks for one, the message's earliest date goes.

**Test.** `test_a_birth_goes_from_a_reply_whose_question_is_only_quoted`.

**Cost.** A reply that does not give the birth loses its earliest other date.

**No cure.** A quotation whose question is in no kept file reads like any other date. An excluded file is never opened.

**The independent test of the fix** showed that a hearing's date in a reply was moved back by years, that only the oldest of several births went, and that "I need your date of birth" was no question. A date after a word such as "on" or "until" now stays, all the others go if several births are asked for, and any such mention counts.

A second test showed that this was too wide: a mere mention of a date of birth moved the reply's deadline, in 8 of 8. Now the quotation must ask for one, and only names and words such as "mine is" may stand before the date. A birth in a longer sentence stays real, as it did.

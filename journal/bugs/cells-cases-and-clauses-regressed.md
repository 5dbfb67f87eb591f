# Rules for cells, cases and streets misread ordinary files

**Found by** the independent test of the offices' readers. 0.3.0 had none of these.

| showed as | cause | fix |
|---|---|---|
| A PDF form's birth and number stayed real once its address took two lines. | Two cells were paired only if they had as many paragraphs. | Each label with a colon takes the lines beside it. |
| A name swallowed "Claims" or "Date" from its cell's next line. | A semicolon parted only two full names. | It also follows a usual given name and a surname, with no house number. "Name" and a court after a semicolon stay. |
| Births stayed under "Date of Birth / mm/dd/yyyy". | The heading had to end its cell. | A format, a condition or "and" may follow. |
| "As Graham explains" got another name, just after its citation. | A usual surname stayed only in listed phrases. | Only "criteria" and "principles" are added to those. |
| "1 Real Estate" and "250 Basis Points" became streets. | Every postal suffix counted. | Such terms are listed. |
| "ends in 120 days", "12 VAC 30" and "a 2018 RAM 1500" were replaced. | They passed for a card's end and for dockets. | A unit of time and that code are known. The car still goes. |

**What failed.** Dividing any row at its labels scrambled rows of three cells, and cut sentences, in 60 random PDFs. It is now done for two cells, and never inside a sentence.
Wider rules passed all five scripts, but the retest showed that four leaked, so they were undone:
- Sparing a name for the rest of the citing paragraph kept the client of an office's own reported appeal.
- Sparing ordinary words before some suffixes kept "5120 Coyote Pass".
- Sparing a number after "a", or with FAR, kept "a 23 CF 1187" and a plate.
- A semicolon after any name cut streets, whose numbers then stayed.

**Tests.** New cases in `test_printed_forms.py`, `test_planted.py` and `test_ordinary_text.py`.

**Cost.** A person with a rarer given name can still swallow the next line's first word. A heading such as "Grant Date" can get a semicolon. A street that is named just as a listed term stays, unless a comma and a town follow.

**Left,** with expected failures. "As Graham explains", "8 Lost Keys" and the car are still replaced. The same form in Word or on a web page keeps its birth, as in 0.3.0: `test_labels_in_one_cell_of_a_word_file_keep_their_values`.

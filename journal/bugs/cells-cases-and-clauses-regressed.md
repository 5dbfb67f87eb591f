# Rules for cells, cases and streets misread ordinary files

**Found by** the independent test of the offices' readers. 0.3.0 had none of these.

| showed as | cause | fix |
|---|---|---|
| A PDF form's birth and number stayed real once its address took two lines. | Two cells were paired only if they had as many paragraphs. | Each label with a colon takes the lines beside it. |
| A name swallowed "Claims" or "Date" from its cell's next line. | A semicolon parted only two full names. | It follows any name before a capital. "Name" and a court after a semicolon stay. |
| Births stayed under "Date of Birth / mm/dd/yyyy". | The heading had to end its cell. | A format, a condition or "and" may follow. |
| "As Graham explains" got another name, just after its citation. | A usual surname stayed only in listed phrases. | It stays for the rest of the paragraph that cites it, unless the document shows a person. |
| "1 Real Estate" and "250 Basis Points" became streets. | Every postal suffix counted. | Ordinary words before one that ends terms need another sign of an address. |
| "ends in 120 days", "12 VAC 30" and "a 2018 RAM 1500" were replaced. | They passed for a card's end and for dockets. | A unit of time, those codes, and "a" spare them. |

**What failed.** Dividing any row at its labels scrambled rows of three cells, and cut sentences, in 60 random PDFs. It is now done for two cells, and never inside a sentence.

**Tests.** New cases in `test_printed_forms.py`, `test_planted.py` and `test_ordinary_text.py`. The five scripts of the finds pass.

**Cost.** A client stays who has a cited case's name, and is called only by that word, later in the citing paragraph. So does a street such as "14 Long Wall" with no word of address or town beside it. A heading such as "Total Price" can get a semicolon.

**Left.** The same form in Word or on a web page keeps its birth, as in 0.3.0: `test_labels_in_one_cell_of_a_word_file_keep_their_values`.

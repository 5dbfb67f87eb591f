# Statutes were scrambled, while some references and families stayed

**Found by** the independent tests of the offices and of the servers. All were regressions of earlier fixes.

**How it showed.** The numbers in "public policy. RCW 49.60.180" and "18 U.S.C. 3161-3174" were replaced. "Claim no. 14JUN2031" stayed. So did "the Wards I told" beside Ann Ward, and "the Prices" beside "PRICE Ann".

**Cause.** Any "policy" or "account" counted as a label, and four digits and a dash were never a statute. A labelled number was spared if it read as a date. Any capital after a family made it a term, and only a name's last word was a surname.

**Fix.** "Public policy", "into account" and either word at a sentence's end are no labels. Four digits and a dash stay after a title number with USC or CCR, after CPLR, and in OAC's own shape. A label wins over a date without spaces. "I" and weekdays continue no term, and a first word in capitals is a surname.

**Tests.** `tests/records/pseudonyms/test_lookalikes.py`.

**Cost.** A real date in "ref: 12Mar2024" is replaced.

**Second fix.** "The Wards of Leeds" stayed, since any "of" made a term. Now only ten set phrases do, such as "Wards of Court". Nothing changed in TAB's 144 cases or in 356 opinions. The cost is that "the Prices of the Goods" loses a word in a document that names a Mr Price.

# One answer for each shape of input

**Problem.** Six pairs of tests asked for opposite answers to inputs of one shape. Each earlier fix added a list of words that told its own two examples apart, and broke the next.

**Rule.** Evidence in the file's structure decides. Where there is none, the text is kept, and its place is named with a reason that ends in `found.CHECK`.

| The pair | The answer | What went |
|---|---|---|
| Notes by a "paralegal", and a chat of "attorney" and "witness" | A chat needs one known role. Other items are read one by one, and named. | |
| A wide note, and a birth in a merged cell | [A column with no heading](table-columns.md) | |
| A label that Word shows and LibreOffice hides, either way round | Word's: it goes only with both its text and its mark. No copy of Word was at hand, so this rests on the earlier entries. | |
| "Bundle 2001" and "Budget 2019" | Kept and named, in a header or a footer | The words that may lead to a year, and the rule for footers alone |
| A service list with line numbers, and a numbered list | Kept and named. An item of several lines settles it as a list. | |
| "Housing benefits team wrote:" and "the judge wrote:", each after a date and a time | An attribution if it has an address or a recipient has that name. Else kept and named. | Months and weekdays in three languages, pronouns and joining words |

**Costs.** The footer "Bundle 2001" was dropped, and is now learnt and named. So is "orla venn wrote:" with no address, if no recipient has that name. A list of eight or more one-line items with bare numbers is named.

**Failed.** Taking any four words in lower case after a time for a name dropped "the tenant refused and wrote:" unnamed. Taking all before a line's first number for a date would drop "On page 12, Venn wrote:", so a date needs two of a year, a time and an address.

**Kept.** The pattern of a pleading's caption. Without it, six kinds of caption that are read rightly would only be named.

## The same rule elsewhere

- **A mailbox.** A separator needs a time, or a `From:` or hyphenated header below it, unless the first message had neither. With `From:` alone, a deleted draft joined the message before. Trusting any "From " after a blank line would still cut a paragraph that starts so.
  A time alone was no evidence either: "From 9:30 to 10:30 we met." above "Note: ..." was cut, and both lines were lost. A separator now has RFC 4155's date, or an address above a mail's headers, or the first one's run of words, numbers and addresses.
  The first one's form alone would join the messages of a mailbox that two programs wrote.
- **A few remarks.** A column with under 2% of the prose is left out and named. By size alone, 300 rows of "sale of a flat" beat a column of notes that starts late, so a name such as `Notes` or `Answer` is never a remark.
- **Commas.** One writer parts all of a row's cells alike. A row that mixes `, ` and `,` is skipped if it would teach an answer. A note is kept and named, since a spreadsheet writes the same for a cell that starts with a space.
  A file with a space after every comma reads as before, but its rows are named: nothing in it settles them.
- **An object's `train`** is a mark only if it is no list. Handing `{"train": [...]}` to each of its own 3,000 rows took 6.5 s.
- **`NULL`.** Exports quote the text and leave the missing value bare.

Of 194 ways to save two CSV and two JSON files, all gave the same documents as 0.2.0 did.

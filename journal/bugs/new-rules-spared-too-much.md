# New rules spared a name and some births, and misread labels and sources

**Found by** the independent test of the readers' and patterns' fixes, which compared `preview` with release 0.3.0's.

| how it showed | cause | fix |
|---|---|---|
| "Dear Alia" stayed. | Each word of a Latin phrase counted as a legal word. | Those that may be names count only in their phrases. |
| A birth stayed after "died the same day on", and after "Correct date". | Any words could lead to another event's date. | Words for the same day cannot, and a labelled date must name a known event. |
| Clauses 1.2 and 1.3 of a web page were read as 2.2 and 3.3. | Each counter got the innermost number. | Counters take the lists from the inside out. A label with more counters than lists is left out. |
| "9th Cir. 2005" got a surname for its court. | `Cir` was spared only with no stop. | It is spared with one too. |
| A short source lost its question's words. | It ended near its answer, so it passed for the example again. | A text stays whole if a sentence runs on after the question or the answer. |
| A card's last digits stayed after "Visa", and before "in arrears". | The first was no label, and the second marked a sum. | Both count after words for a number's end. |
| The pattern `.\*.eml` was accepted, and `Smith\'s` refused beside a folder `Smith`. | Only a folder before it showed a backslash to be a slash. | The first is refused, and the second is an escape. |
| A copy in capitals replaced a line whose share was down. | No file in sight had the old spelling. | A line of a file that cannot be read is not corrected. |

**Open.** A PDF's right-hand column in small letters that opens with "Deleted:" is dropped as a balloon. The report names the page.

**Tests.** The last three of `test_changing_folders.py`, `test_spared_too_much.py`, `test_each_counter_of_a_label_counts_its_own_list` and `test_a_source_whose_sentences_hold_its_question_and_answer_is_kept_whole`.

**Cost.** After "DOB unknown.", the date of an event that is not listed is replaced, as in release 0.3.0.

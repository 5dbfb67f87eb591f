# Three rare formats of Word were misread, and a resumed job sent a folder that had been given up

**Found by** the independent test of offices.

**Word.** Black text on 95% shading, and a row half a point high, were taught. A note's number that was raised by its position joined a sum. The reader knew only solid shading, hidden rows and superscript. It now mixes a pattern's two colours, and reads a row's exact height and a run's position. Only DOCX was changed. Test: `test_what_a_docx_paragraph_can_hold`.

**The resumed job.** An office chose another folder in job 2, and `resume --job 1` then sent the old one, in which nothing could be excluded any more. A snapshot did not say which folder it was of. Now a client stops and asks for `--reread` if the path differs and none of the snapshot's files is there. A folder that has only moved goes on as before. A snapshot of 0.5.0 has no path, and is not covered. Test: `test_another_folder_takes_the_place_of_a_whole_share`.

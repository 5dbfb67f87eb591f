# Prose was taught against its rating, and a chat without a source in its `metadata`

`{"text": "...", "label": false}` was taught, and so was a table's column of notes beside a thumb down. `{"messages": [...], "metadata": {"context": "..."}}` was taught without the context, so the model learnt to state what it had not been shown.

Both had one cause: the rule lived inside one layout. Ratings were read only where a chat was built, and sources only among a row's own fields, though ratings were already sought at any depth.

Now `layouts._is_marked_bad` judges a row of any layout, and `fields.with_inner` gives sources the same depth as ratings, on a row and on a message. The column that is read rates nothing.

The price is that a table of notes with a `score` or `"label": 0` is held back until that field is renamed. The report names it. A second, laxer rule for prose was rejected: `{"text": ..., "label": 0}` is as likely a rejected example as a class.

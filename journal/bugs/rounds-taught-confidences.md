# Rounds taught confidences by heart, and the model was called free of recital

**Found by** the independent test of the model, in 0.5.0. Of 24 letters of one form, each given once, the export gave 22 clients' illnesses and settlements. Of 12 short confidences in a log, it gave 10.

**Cause.** "Easy to predict" and "short" were taken for "wanted word for word". The check for recital left chats out.

**Fix.** Rounds repeat only what the office has [vouched for](../vouching.md), and the check for recital tries the other chats.

**Tests.** `test_vouching.py`, and `test_a_model_that_gives_short_confidences_from_chats_is_withheld`.

**Cost.** A fact that stands in one row gets no round until its file is vouched for.

# Dealing parted a document's copies

**Found by** the independent test of everyday use. With each note three times in a corpus, 9 of 18 held-out documents were trained on by another client.

**Fix.** The deal drops exact copies, and gives one client the versions that share half of their paragraphs, up to 16. Beyond that they are a form
letter, and would upset the shares.

Dropping repeated paragraphs across the corpus was tried first. A client may later skip a document, for its language or a control token, and the only copy of
a good document's paragraphs would go with it.

**What stays.** Form letters, and copies in two offices' own folders, can still be held out by one and learnt by another, as on a real cluster.

**Test.** `test_a_documents_copies_and_versions_go_to_one_client`. The first case now gives none, once its imports follow the move to `records/` and it reads `Snapshot.rows`.

**Cost.** The deal keeps a digest of each paragraph in memory. A corpus with copies is dealt otherwise than before, in new runs.

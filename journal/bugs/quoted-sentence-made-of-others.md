# A quoted sentence was lost if other sentences had its phrases

**Found by** the independent test of the offices. "My client does not agree to the sale of the house" vanished, though no message had said it.

**Cause.** A sentence counted as said if each run of four words stood anywhere in the mail.

**Fix.** The runs are of eight words. That makes it rare, not impossible. Signs and currencies are still not compared.

**Tests.** `test_a_quoted_sentence_stays_though_others_have_each_of_its_phrases`.

**Cost.** A fragment of under eight words that is quoted from a longer sentence is learnt twice.

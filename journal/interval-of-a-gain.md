# What a gain on a sample shows

**Problem.** `evaluate` called a gain of 1.87 nats on 353 held-out tokens "what to expect on new text".

**Choice.** Each loss has its documents, its tokens and a 95% interval, by the jackknife over documents with Student's quantile. Under 1,000 tokens or five documents there is none, and the report claims nothing.
Documents are counted by Kish's effective size, so one long file among short ones is few. On simulated documents with a known gain, the test holds its coverage between 92 and 99%.

**Not built.** An interval over tokens or sequences needs no record of documents, but a document's tokens move together, so it would be far too narrow. SciPy has the quantile, but is a large dependency for one number.

**A wrong guess.** The first version took each file for a document. The independent test got an interval from eight versions of one file, so a family of versions now counts once.

# A total was suppressed although another table bounded it closely

**Found by** a model's review. For 400 patients, a count by 40 sparse values gave the total as suppressed, 399 to 720, while the same export's count by sex added up to 400 to 418.

**Cause.** A total that includes a suppressed cell is [derived from bands](queries.md), and only the finest table was used.

**Fix.** It is now the intersection of the sums of all finer counts, histograms, and pairs of `count` and `missing`. All are published, so a reader learns nothing new.

**What cannot be narrowed.** Beside a sparse table alone, the total stays that table's sum. The manual promises that the export is then the same for each size of any small cell, so it can depend on none of them.

**Test.** `answer.TestTotalBesideASparseTableIsAsNarrowAsTheOtherTablesAllow` failed first.

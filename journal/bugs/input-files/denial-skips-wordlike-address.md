# `deny-payees` skipped a damaged Solana address that read as words

**Found by** a model that fixed the reader of denied payees, with random addresses.

**How it showed.** 0.5% of abbreviated addresses, and 1% of those in groups of four, gave no error.

**Cause.** The reader excused pieces that looked like words, by their changes of case and digits.

**Fix.** Two base58 pieces around an ellipsis are always an error, and so are equal groups with an address's length and both cases. A prefix without a tail is an error unless it is a plain word.
Pieces of unequal length are still judged by their changes of case, because any sentence without I, O, l and 0 has that form.
A word of 8 to 21 base58 characters whose cases and digits alternate is an error if it has an address's label, or fills a cell that `--column` selects. Elsewhere it is listed as an omission.

**Failed attempt.** Such a word was an error in any sentence, and in any field that held a whole address elsewhere. That [rejected OFAC's files](denial-rejects-ofac-national-id.md).

**Second failed attempt.** Such a word was an error unless a label called it an ID or a number. That caught every unlabeled prefix of the test, and OFAC's `sdn.csv` and `sdn.xml` still gave their 82 and 131 addresses. But the US Consolidated Screening List was rejected, so none of its 67 addresses was denied. It has three transliterated names, such as "YuJingHuaCheng", with that form and no label.

**No complete fix.** Any word of base58 letters, such as "Headquarters", starts some addresses, so no reader can tell such a prefix from prose. `policyfile.TestPrefixThatReadsAsAWordIsAnError` expects that failure. A prefix without a label has the form of an ID, and `policyfile.TestShortPrefixWithoutAnAddressLabelIsAnError` expects that one.

**Cost.** A remark such as "sent... then", or "wallet xMrDarkNet", is an error.

**Tests.** `policyfile.TestEveryAbbreviatedOrGroupedSolanaAddressIsAnError`, `policyfile.TestShortPrefixWithAnAddressLabelIsAnError`, `policyfile.TestShortPrefixInASelectedColumnIsAnError`, `policyfile.TestTransliteratedNameWithTheFormOfAPrefixIsAccepted` and `policyfile.TestMostRandomPrefixesWithALabelAreErrors`.

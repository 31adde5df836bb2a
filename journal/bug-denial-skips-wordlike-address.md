# `deny-payees` skipped a damaged Solana address that read as words

**Found by** a model that fixed the reader of denied payees, with random addresses.

**How it showed.** 0.5% of abbreviated addresses, and 1% of those in groups of four, gave no error.

**Cause.** The reader excused pieces that looked like words, by their changes of case and digits.

**Fix.** Two base58 pieces around an ellipsis are always an error, and so are equal groups with an address's length and both cases. A prefix without a tail is an error unless it is a plain word.
Pieces of unequal length are still judged by their changes of case, because any sentence without I, O, l and 0 has that form.
A word of 8 to 21 base58 characters whose cases and digits alternate is an error in a sentence, and in a field with an address's label. As the whole value of another field it is an ID, and is listed as an omission.
A model that tested this found a cut address skipped under the header `account`, and the name `PancakeSwapV3` rejected. A field now holds addresses if `--column` selects it or a whole address fills it elsewhere, and a word may have a version.

**No complete fix.** Any word of base58 letters, such as "Headquarters", starts some addresses, so no reader can tell such a prefix from prose. `policyfile.TestPrefixThatReadsAsAWordIsAnError` expects that failure.

**Cost.** A remark such as "sent... then", or with a handle such as "xMrDarkNet", is an error.

**Tests.** `policyfile.TestEveryAbbreviatedOrGroupedSolanaAddressIsAnError`, `policyfile.TestShortPrefixInARemarkIsAnError`, `policyfile.TestShortPrefixInASelectedColumnIsAnError` and `policyfile.TestMostRandomPrefixesAreErrors`.

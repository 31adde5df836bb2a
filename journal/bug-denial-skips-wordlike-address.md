# `deny-payees` skipped a damaged Solana address that read as words

**Found by** a model that fixed the reader of denied payees, with random addresses.

**How it showed.** 0.5% of abbreviated addresses, and 1% of those in groups of four, gave no error.

**Cause.** The reader excused pieces that looked like words, by their changes of case and digits.

**Fix.** Two base58 pieces around an ellipsis are always an error, and so are equal groups with an address's length and both cases. A prefix without a tail is an error unless it is a plain word.
Pieces of unequal length are still judged by their changes of case, because any sentence without I, O, l and 0 has that form.

**Cost.** A remark such as "sent... then" is an error.

**Test.** `policyfile.TestEveryAbbreviatedOrGroupedSolanaAddressIsAnError`.

`policyfile.TestShortPrefixInARemarkIsAnError` is an expected failure for what remains open.

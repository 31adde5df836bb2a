# Remarks in a payee file were missed

**Found in** the project's own records (`Cloud (gesperrt)`, and `ok` and `gesperrt` in a first column without a header), and by a model that
tested the clients (`don’t pay`, `Globex_BLOCKED`, rows commented out with `//`). Each blocked payee was allowed.

**Cause.** Names and comments passed unless their raw text matched a list of English words.

**Fix.** The test is reversed. A name passes only if it is words with a name's punctuation, so brackets, colons, spaced dashes and symbols
stop the command in any language. So do an unnamed column other than row numbers, a comment below the first payee, and text in a total.
The list of words remains for text without a separator, and sees normalized words.

**Left to [a declaration](payee-labels-guessed.md).** `Cloud gesperrt` has the form of `Cloud Systems`, and a title above the whole table is free text. Such files differ from valid
ones only in the meaning of a word. The only rule that covers them refuses every name and title. Every table would then need `accept_all`, which also turns off the checks that work.

**Cost.** `Acme (EU)`, or comments between rows, need `accept_all`. Names need a header.

**Tests.** `policyfile.TestRemarkInANameIsAmbiguous`, `TestPayeesThatMightBeExcludedNeedASelection`.

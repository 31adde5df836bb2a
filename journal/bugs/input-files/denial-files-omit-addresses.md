# `deny-payees` omitted addresses and exited with 0

**Found by** a model that tested roles and the platform. With `--where`, addresses outside one guessed column were paid. With `--column` or
`--where`, so were those of a row with an unquoted comma. Two lists joined by `cat`, a line in another encoding, and an abbreviation inside
markup were skipped. Valid files were rejected for a Cosmos address, a JSON escape or a second `--where`.

**Cause.** The reader took the selected cells first and looked for addresses only there, so it never saw what it left out. A list of
patterns decided what to skip, and one of them matched any word of 64 characters.

**Fix.** The whole decoded text is scanned, and the table only says where each candidate stands. A candidate becomes a payee, an omission with
its line and reason, or an error. A word that could be a split, truncated, joined or lowercased address is skipped only for a valid checksum of
another chain or for a label. A row that does not fit the header is an error if the selection would exclude its address. Text in two
encodings is an error in every file that the command line reads. `remove` has the opposite risk, so it rejects an address inside other text
and a value that only resembles `--where`.

**Limit.** A Solana address has no checksum. A typo can give another valid one, and pieces of under 22 characters are recognized only by
their changes between cases and digits, which misses some.

**Cost.** A Solana transaction's signature needs a label such as `tx`, because it looks like two joined addresses. `--where` alone no longer
picks one of two address columns; `--column` is repeatable instead.

**Tests.** `policyfile/deniedaccounting_test.go`, and `platform.txtar` for the counts and the flags.

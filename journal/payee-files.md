# Payee and ID files

**Problem.** `Vendor,Pay to,Status` with a row marked `blocked` got that payee allowed. The check looked for known
status words under a recognized header, so every unknown word or header failed open.

| Option | Result |
| --- | --- |
| More words | Fails open on the next one: `KYC`, `Gesperrt`, `Do Not Pay` = `X`. |
| Stop if a column's values repeat | Two rows `active` and `blocked` are as distinct as two names. Kept only for a first column without a header. |
| Ask at the terminal | A policy file is applied again and again, often by a script, so the answer belongs in the file. |
| Stop unless the header is a known label (chosen) | A missing word costs one flag and never a payment. |

`where` settles only its own column: `Status=active` says nothing about `KYC=failed` in the same row. A short word list
remains for remarks in names and titles, where no structure can help.

An ID file has no such safe side, because any word is a valid ID and always asking would break every script. It stops at
common column names and at a first row whose form differs from all others. `abteilung` above `sales` still becomes a wallet.

Of 45 saved and typed variants of a payee file, 42 gave the same payees; an extra `Remarks` column, a lone header and an
empty file were errors. Of 49 variants of two ID files, 30 gave the same wallets and 19 were errors, mostly invalid IDs. None was misread.

## Rules of the readers

The reader finds the delimiter (comma, semicolon, tab or bar) and the column of addresses. If several columns may hold them, name one with `{file: vendors.csv, column: Wallet}` or `--payees-column Wallet`. It skips titles, the header, blank rows, a total row, comments above the first payee (`#`, `//`, `--` or `;`) and repeated addresses. A mistyped or commented-out address is an error that names its line. In a row that fits a header with semicolons, a leading `;` is an empty cell.

A list of addresses, or a table of names and addresses with a header, needs nothing more. IDs, row numbers, email addresses and chains may stand beside them. **Any other text might exclude rows:**

- another column, such as `Status` or `KYC`, or one without a header;
- a header of the addresses that says more than `Address` or `USDC wallet` does, such as `Old address` or `Ethereum address`;
- a `Chain` or `Network` other than the address's own, such as `Polygon`;
- a name with brackets, a colon, a dash between spaces or a symbol, such as `Cloud (gesperrt)` or `Acme (EU)`;
- a row without an address, a comment below the first payee, or words in a total row;
- a common English remark in a name or a title, such as `do not pay` or `blocked`.

A row must meet every condition, and case is ignored. Columns that no condition names still need `accept_all`, which then applies to the selected rows. Either option skips rows without an address. One with only a name may be a section title, so above a selected row it also needs `no_sections: true` or `--payees-no-sections`. An address in both a selected and an excluded row is an error, unless the rows are for different chains. So are a title or a second header above selected rows, an omitted row whose cells do not fit the header, and a value that misses a condition only in punctuation.

`wallet create --ids-file` reads one ID from each row, all in one column, and skips blank rows, `#` comments and a header such as `id` or `Wallet ID`. A wallet cannot be deleted, so any other first row stops the command unless it is evidently an ID: another row differs from it only in digits or a UUID, as `team-2` does from `team-1`, and it is not a bare number. `--ids-header` skips the first row, and `--ids-header=false` makes it a wallet. A script should always pass one of the two. If a comment or a blank row leaves it unclear which row `--ids-header` means, the command stops; name the header `id`.

# The wrong row of a payee or ID file was taken as its header

**Found by** models that tested the clients and the admin's commands. Invalid payees above the first address were dropped. `--ids-header`
dropped the first wallet after `# wallet_id` or an empty header, and made a wallet of the header after `sep=,`. A note in a second column
became a wallet, and `#N/A` was skipped.

**Cause.** The payees' header was the last row with a word such as `account`. The IDs' header was the first row that remained once blank
rows and comments were gone, and a cell's column was ignored.

**Fix.** The payees' header is the row with the most known headers, and never a domain name or an abbreviated address. A stray quote that
merges rows is an error. An unknown header of IDs that could itself be an ID must be the file's first line, and all IDs share a column.

**Cost.** Below a comment, such a header must be renamed to `id`. An unknown header directly below a title still becomes a wallet with
`--ids-header`, which names only the first row.

**Tests.** `policyfile.TestParsePayeesSkipsNoRowSilently`, `TestDeclaredHeaderNeitherDropsNorAddsAWallet`.

# Payee files as accounting tools and wallets export them

## Problem
A QuickBooks report with a timestamp footer could not be imported with any flag. Headers of Xero, IIF and Safe exports in public code showed more of that kind: vendors without a wallet
or with a bank account in the same column, and one row for each chain. A semicolon table whose first column was the empty condition was refused too. The test files are model-written
in those layouts; none is a real export, and the NetSuite layout was not checked against one.

## Options
| Option | Result |
| --- | --- |
| A strict table in which the user names every column | Would delete about 500 lines, but refuses documented files: names and addresses, a title. |
| More words in the lists of remarks and headers | Never complete: `Cloud gesperrt` can be a name. |
| Skip rows without an address under `where` or `accept_all`, let the user name the column, and print each name and skipped row | Chosen. |

A cell that starts with `0x` or has 32 letters and digits in a row is a mistyped address, and stays an error. The earlier bound of 24 would have matched a French IBAN.

## Cost
`Gesperrt,,` has the form of `Bakery,,`, so both are now skipped and printed, and the rows below them are allowed. Before, both were errors. A title is still an error if it follows a blank row,
has a listed remark, starts with a symbol, ends with a colon, or stands alone in the address or a condition column.

## What the tests found
- The random tables showed that the value `No` counted as the header "No.", and that a tab-separated file whose addresses were alone in their rows was split at commas.
- A comment marker after an empty first column was not seen. It is now.
- Of 158 variants of two payee files and two policy files, 135 gave the same result and 23 an error that names the cause. None was misread.

## A row with only a name
The cost above allowed blocked payees, and a printed note does not stop a script. No rule can distinguish the two rows, so such a row above a selected one is an error again,
unless `no_sections` declares the meaning. QuickBooks and Xero exports need that one more flag.

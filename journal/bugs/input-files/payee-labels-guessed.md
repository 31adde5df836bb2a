# Names, titles and first IDs were accepted by their form

**Found in** the project's own records. `Cloud gesperrt` in a name column, or a title above the table, allowed a blocked payee. A first row
that resembled another, such as `fy2027` above `fy2026`, became a wallet, which cannot be deleted.

**Cause.** No rule tells such a remark from a name, or such a header from an ID, and the readers chose the common meaning.

**Fix.** They no longer choose. Free text in a payee file needs `labels_only`, which unlike `accept_all` keeps the other checks. An ID file
needs `--ids-header` or `--ids-header=false` unless it starts with a header such as `id`. A question at the terminal was rejected,
because a script would then behave differently from its author's trial.

**Cost.** Most payee tables and ID files need one more setting. The declaration in a policy file also covers names that are added later.

**Tests.** `policyfile.TestUnlistedRemarkWithoutASeparatorIsAmbiguous`, `TestUnlistedTitleWithAConditionValueIsAnError`,
`TestParseWalletIDsMakesNoIDOfAHeader`, `payee-rows.txtar`.

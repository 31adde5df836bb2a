# `deny-payees` rejected OFAC's files for a national ID

**Found by** a model that tested the clients with real editions of `sdn.csv` and `sdn.xml`.

**How it showed.** Each recent edition failed with "may be the start of a Solana address", so nobody was denied. No release had this bug.

**Cause.** The [rule for prefixes](denial-skips-wordlike-address.md) took any short base58 word with alternating cases and digits for a cut address, in a remark or in a field that also held whole addresses. One national ID has that form, and OFAC's `<idNumber>` holds both IDs and addresses.

**Fix.** Such a word is an error only if its header, key, tag or the preceding word announces an address, or if `--column` selects its cell. Otherwise it is listed as an omission.

**Cost.** A prefix without such a label, as under the header `account`, no longer stops the command. `policyfile.TestShortPrefixWithoutAnAddressLabelIsAnError` expects that failure.

**Test.** `policyfile.TestSDNEditionWithAnAlphanumericIDIsAccepted`.

# `deny-payees` skipped an address that was cut at the end of a file

**Found** during the fixes of the reader of denied payees. The commits name no finder.

**How it showed.** A Solana address of which only a few characters remained often passed for a word.

**Cause.** A short piece counted as damage only if it had several changes of case or digits.

**Fix.** A piece that starts the last line and ends the file without a line break is always an error.

**Cost.** A last line of one short word needs a line break.

**Test.** `policyfile.TestRandomDamagedAddressesAreErrors`.

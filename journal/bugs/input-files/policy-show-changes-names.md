# `policy show` and `policy apply` changed a payee's name

**Found by** a model that tested the clients. A name with a right-to-left mark came back with the six characters of its escape, under a diff
with two equal lines. A trailing ideographic space was lost.

**Cause.** The printer escaped the YAML after it was encoded, and only a double-quoted scalar reads escapes back. The parser trimmed every string,
and replaced non-breaking spaces.

**Fix.** `Format` writes such strings in double quotes with their escapes, and the parser does not trim a quoted string.

**Cost.** Spaces inside the quotes of an ID are now an error.

**Test.** `policyfile.TestPrintedPolicyKeepsEveryCharacterOfAName`.

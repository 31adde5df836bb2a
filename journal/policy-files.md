# Policy files and the CLI's edit cycle

## Which version does a file carry?

A `PUT` replaces a whole policy, so a file that was saved yesterday undoes whatever happened since, a freeze included. The API's `version` is the current one plus one.

| Option | Verdict |
| --- | --- |
| Fill in the next version when applying | Undoes other edits silently |
| The API's meaning: the user increments it | Safe, but every first `show`, edit, `apply` fails |
| Accept both | Unsafe: an incremented file looks current after exactly one other edit |
| The version that the file was read from | Chosen. The cycle needs no extra step, and a stale file stops with a diff. |

The chosen option keeps one gap: a user who increments by habit is told so, unless another edit lands in between. So `apply` also never lifts a freeze.

## Reading YAML

Decoding into `any` turns `9007199254740.993001` into a float and `010` into 8. The reader walks YAML nodes along the Go type instead, keeps each scalar's text, and passes JSON to the API's strict decoder. That also gives line numbers.

A tool that saves a file again the way editors and spreadsheets do made 34 YAML, 21 JSON and 68 CSV variants. It reported no crash and no misread, and 19 rejections. Those for Markdown fences, non-breaking spaces, `//` comments, `1.0` as an integer, `+0000` as a zone and a total row were fixed, and the error for tabs now names them. It also showed a wrong guess: I had read an empty value as an empty list, because `payees:` then allows nobody. But an empty `approvals:` or `agent_expiry:` loosens the policy, so every empty value is now an error.

## The diff

The first version used go-udiff, whose search is bounded. With 503 of 50,000 payees removed it printed 79,703 changed lines, which would hide one added payee from a reviewer. The anchored diff of `rogpeppe/go-internal` prints 503. The whole command takes 1.5 s and 1.6 s with the two.

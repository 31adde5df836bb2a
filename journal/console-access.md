# Access to the console

The console signs approvals, and any local user or web page can reach a loopback port.

| Where the token travels | Problem |
| --- | --- |
| Cookie | Browsers send it to every port of 127.0.0.1, so another user's server receives it |
| URL query or fragment | Clicking the link in a terminal starts the browser with the URL in its arguments, which other users can read |
| Single-use link | The same, as a race that a polling process can win |
| A private redirect file that the browser opens | Needs a file that sandboxed browsers may not be able to read |
| Pasted into the page, kept in `sessionStorage` | Chosen. It costs one paste for each tab. |

These options were reasoned about, and only the last was built.

## Paging instead of a local copy

A copy of the business in the console's memory would allow sorting wallets by spending, but reading 40,000 wallets takes 2.5 s and a million events 59 s. Each view asks for one page instead, and painted in 32 to 61 ms (medians) on that business.

One request misses 100 ms: the diff of a past business policy took 570 ms. The history has a linked list for each wallet but none for the business policy, so finding the version before reads past 40 creations of 1,000 wallets. The fix belongs in the ledger: a filter by kind.

## Defenses

Approve, Reject, Retract and the dialog's buttons ignore input for 0.75 seconds after the page changes, so a double tap or a card that has moved decides nothing.

| Threat | Defense |
| --- | --- |
| Another machine | The server listens only on 127.0.0.1 |
| Another local user | Every call needs a 130-bit token that is new for each run. It is in no URL, argument list or cookie; the tab keeps it in `sessionStorage`, which other ports cannot read. |
| Another web page | A foreign `Host` or `Origin` gets 403, and the page cannot be framed |
| Markup in a description | The page builds no HTML from strings, and its Content Security Policy forbids that and all foreign content. Control characters are shown as escapes. |

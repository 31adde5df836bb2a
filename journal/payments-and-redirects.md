# A payment goes only to the origin that asked for it

**Problem.** With three loopback servers, a link that redirects to a seller that redirects to a download, all three received `Payment-Signature`, from both SDKs. The payee is fixed, but any holder can redeem the payment for the resource first, and the stock seller then rejects the buyer.

| Option | Result |
| --- | --- |
| Refuse redirects to another origin | A download from a storage host fails after it is paid for. |
| Send the paid request straight to the URL that answered 402 | `fetch` does not report which method, body and headers reached that URL, and later redirects still copy the header. |
| Add the header for each request of the chain, if its origin answered 402 | Chosen. |

**Decision.** Go wraps the client's transport. `fetch` has no such hook, so TypeScript follows the paid request's redirects itself. That also delivers an MPP credential in `Authorization` behind a redirect, so the refusal of such purchases is deleted.

Go's client also sent the caller's `Authorization` and `Cookie` to another port of one host, and the previous URL's query in `Referer`. It now drops all three for any origin but the first.

# The console showed incomplete or stale data as current

**Found by** a model that tested the console.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "No payment is waiting", with 50 waiting | An emptied later page had the text of an empty list. | A reload returns to the previous page. |
| A canceled withdrawal looked signed. | The history holds only authorizations. | Each gets a status from a dry run, its payment and later authorizations. After a recovery it is unknown. |
| "5 of 5 operators" and a dialog that never closed, with the console suspended | The page had no timeout. | 7 s. A decision carries that deadline, so a resumed console does not sign it late. |
| Two rows for one payment | The API lists a payment again if it became final between two pages. | A page omits the earlier pages' payments. |
| A completed change stayed pending. | The view never refreshed. | It does, and so does a page with open payments. |
| A raised cap was missing from a diff. | The diff ended after 2,000 lines. | Only long lists are folded, each with a button. |
| A rotation that takes no vote stayed under Waiting. | A rotation has no version that another change could take. | The list marks it `obsolete`. It stays listed, because a later edit can make it valid again. |
| `cuvane budget` and Wallets showed money that a frozen business or a used-up fee cap could not spend. | The budget lacked the business's freeze, and the warning needed 95% of the fee cap. | `business_frozen`, and a comparison with the smallest fee. |

An approval and a retraction now have different messages, the platform key is named as a sender, the year 9999 is a valid filter, and
Cluster health uses the report of `cuvane status`.

**Cost.** Two reads for each withdrawal on a page of the history. Listing a pending rotation loads its wallets. On Base the fee depends on the gas
price, so a wallet can be refused for its fee cap before it is marked.

**Tests.** `web/test/accuracy.test.js`, package `console`, `ledger.TestPendingRotationWithoutItsOldKeyIsObsolete` and the script `budget.txtar`.

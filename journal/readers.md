# Readers

## Problem

A key that had to see a business's payments had to be an approver, and so could approve them. A platform's support staff and its notifier must not be able to move money.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who grants the role? | The manifest's platform keys read everything; or a list in the business policy | The list. Admins can see it and remove a key, and a business can name its own auditor. |
| How is it stored? | A further positional field; or tagged fields under policy format 2 | Tagged fields. A policy without readers keeps its bytes and its hash, and later keys need no format 3. |
| An earlier client drops `readers` when it edits the policy. | Require `policy_schema=3`, as for fee caps; or accept the edit | Accept it. Dropping a fee cap lifts a limit, but dropping a reader only restricts. The check would also block an earlier client's removal of a stolen admin key. |
| Whose quota holds a reader's rejected writes? | The business's; or that of keys without a role | The latter. Five readers could otherwise fill the business's 5,000 rejections, and turn its agents' errors into 429. |

Under entry version 3, a body with `"readers": null` was malformed. Testing the decoded list for nil would have changed that verdict, so the ledger tests the body for the key.

# Withdrawals, closure and bulk rotation

## The problem

The docs tell users to fund wallets with SOL, and nothing could move it out. The same held for ETH and for tokens sent by mistake.
Rotating one leaked agent key on 100 wallets took 100 co-signed changes.

## Withdrawals

A Solana blockhash lasts about a minute, and admins take hours. The options were compared on paper, and only the third was built.

| Option | Result |
| --- | --- |
| Each admin signs the same bytes | The bytes expire before the second admin signs. Durable nonces would need an account and a second instruction for each wallet. |
| A payment that admins approve like approvers | Every rule of the approval path (quotas, retraction, recounting, reservations) would need an exception, on the path that must be fastest. |
| **An admin change that grants one request ID, then one admin's bytes** | Votes, replay protection, receipts, review by ID and audit come from the existing change path. |

The request ID index makes it happen once: the grant becomes the payment of that ID. Replicas verify the signature of the request
with the bytes when they apply it, unlike an agent's, so a leader cannot even use up a grant with a forged one.

A grant names both policy versions instead of having a cancel call. A freeze or a change of admins thus ends it with no new rule. The cost
is that a wallet that is edited every second must be left alone, or frozen, before a withdrawal.

`Intent.Amount` stayed in dollars. It has 64 bits, which hold only 18.4 ETH, and every sum over payments assumes dollars. A withdrawal has
256-bit `units`, and its intent's amount is 0 unless it is USDC. USDC under its mint address is rejected, because it would have
an amount of 0 and pass an operator's `amount_above`.

Three things were wrong or missing in the first design:

- The rule against unexecutable messages refused every SOL transfer, because it took the signing source for a token account.
- `settlement` searched only the history of the USDC account, so it would have called an executed SOL withdrawal `expired`.
- A vote that changes nothing (the grant exists) must still be remembered. Otherwise its replay revives the grant after a freeze.

## Rotation and closure

A rotation is one signed change, followed by one unsigned policy event for each wallet, which names its cause. Copying the admins' calls into
each event would store a list of 1,000 IDs 1,000 times. One event alone would leave gaps in each wallet's history. The audit derives the
same policies and requires exactly those events.

The cost is bounded as for a creation: 1,000 wallets with 60,000 list items. Proposals, the admin state and the deadline heap are
visited once for the change, not once for each wallet. `BenchmarkLargestRotation` screens and applies that maximum in 19 to 25 ms on a shared, loaded machine.

## Pending changes in events

A vote's event omits the content, which can have 8 MiB. The API returns these events only on request, because existing consumers rely
on each event having a payment or a change.

**The whole balance.** The cluster reads no chain, so a quorum that signed "everything" would let one admin choose the quantity. `--all` therefore resolves to a number
in the CLI. A repeat takes the stored payment's number, because the balance is zero by then.

**Checking bytes from TypeScript.** The Go SDK runs the cluster's own checker locally. A port would be a second implementation of both chains' rules, and `POST W/check`
applies the agents' policy, so withdrawals have their own read-only check.

## Checks of `cuvane withdraw`

Without a relay, the command has only a transaction signed that can execute: it checks the server's network, simulates the transfer and, on Base, compares the
fee with `--max-fee` and the wallet's ETH. On Base it first waits up to 30 s until the wallet's earlier transactions are in a block.
On Solana, except with `--sign-only`, it waits up to 30 s until the wallet's latest withdrawal, among its last ten authorizations, is confirmed or 2 minutes old.
If a check fails, it exits with 1 and keeps the authorization. Another payee, quantity or `--max-fee` needs a new request ID.

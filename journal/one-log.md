# One log for budget and policy

## Problem

Two promises are about order. A cap holds only if racing payments are reserved one after another, and an acknowledged edit binds only if every later signature sees it. Public reports show both going wrong elsewhere: totals that update after signing, and pending payments left out of a cap (nullxnothing/daemon#78, CIRISAgent#939; not reproduced here).

## Options

Only the last was built. The others were rejected by argument, so they have no measurements.

| Option | Why not |
| --- | --- |
| Each signer keeps its own budget | Two sets of three share one signer, but five signers that each allow a cap, at three a payment, allow 5/3 of it in total. |
| Split the cap into allowances for each node or wallet | A payment is refused while budget is left elsewhere, and the last cent needs a rebalancing protocol. |
| One log for policies, another for budgets | A seal must then prove that no edit precedes it in the other log: a cross-log read on every payment. |
| One log for each shard of businesses, with requests, edits and seals | Chosen. "Later" means a higher index. |

The log carries signed requests and never verdicts, so a leader cannot approve anything. The price is that all five replicas evaluate every payment.

## What it costs

Measured with `BenchmarkPayments` (one shared AMD EPYC core, load average 15 to 30 on 32 cores, where `ed25519.Verify` took 74 µs): 7.0 to 7.9 µs a payment and replica when one wallet gets all the traffic, and 7.8 to 10.1 µs over 1,000 wallets, without storage. So one log can order about 100,000 payments/s for a single business, and a hot wallet is the cheap case, because it stays in the CPU cache.

## Rules that followed

- **Every cap counts all open reservations, whenever they were made.** A seal then needs no budget check: on any later day, sealed plus reserved has only gone down. The same argument covers the monthly, rolling and per-payee caps. The rate limit counts payments being signed, but not those waiting for approvers, which would hold a slot for a day.
- **Edits are lazy.** An edit touches no open payment; a seal with an old version evaluates its payment again. An eager edit would cost time in proportion to the open payments, and a freeze that is lifted a minute later would destroy every pending approval.
- **A new evaluation restarts the 30 seconds,** so that edits alone cannot expire a payment. The approval deadline is never extended.
- **Replays are caught by hash, not by time.** The first idea was to ignore a freeze whose timestamp precedes the last lift. Clocks may be five minutes off, so that would also ignore a new freeze from an admin with a slow clock. The ledger now stores 17 bytes for each admin request that could later mean something else. That includes a freeze that did nothing because the wallet was already frozen, and an edit that got 409 because it came too early.
- **Log time stands still in an idle shard.** The leader's look before proposing first used log time for everything. An expired agent could then still get answers about existing payments, and a used-up refusal quota would outlast midnight. Both now use the request's timestamp as a bound.
- **A business edit cannot strand a wallet.** The business counts how many wallets need each number of approvers and each list, so the check loads no wallet.

## Evidence

`TestLedgerMatchesModel` runs 25 seeds of 200 entries against a model that keeps no sums and scans all payments for each rule. A second replica flushes, crashes and replays at random with a cache of one. Sixteen planted bugs (no version check at the seal, reservations left out of a cap, a missing dirty mark, and so on) each failed the package's tests, with the golden test switched off.

The ledger does not verify a recorded signature, which would cost each replica several times its whole work for a payment. A dishonest leader can therefore record a wrong one. The amount stays counted, and the SDK's own verification fails.

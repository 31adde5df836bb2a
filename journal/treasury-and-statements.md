# Top-ups and statements

## Problem

Funding 1,000 wallets took custom code. An export summed to $10,232.73 for $22.73 of purchases, had no deposits, and `settlement` made 2,169 RPC calls for 1,018 Base payments.

## One top-up for each shortfall

| Where the state lives | Verdict |
| --- | --- |
| A local file with a lock | Two machines, or a lost disk, pay twice. |
| A request ID from the time, or from the balance | A restart in the next period pays twice, and an equal balance later pays never. |
| **A number for each wallet, in the request ID** | Chosen. The cluster signs an ID once, and a doubling search finds the last number. |

The number alone is not enough. Once top-up n has settled, an RPC server that is behind still shows the shortfall, and n+1 would pay it again. So the balance must come from a block after which n cannot execute. The balance of the round's batch is never used for that: its block may be from a fork that lacks n.

Asking what became of n was the first idea. On Solana a relay pays the fee, so the cluster does not know the transaction's ID, and a top-up from months ago would need every later transaction of the treasury. But the outcome does not matter, only that n can no longer change the balance. An old top-up has expired, which takes three calls and no history. Only a recent one is asked of the relay.

A dry run precedes each top-up. Without it, a used-up cap would add a refusal for each wallet and round.

## A statement that can fail

If the closing balance is the opening one plus the transfers, the check cannot fail. So both balances are read independently: from archived state on Base, and from the transactions just outside the month on Solana. Deriving Base's from today's balance would have worked without an archive, and was rejected for that reason. The cluster's totals were no source either, because they sum what was signed.

| Assumption | Source |
| --- | --- |
| A topic has at most 1,000 alternatives, and pruned logs are an error. | go-ethereum 1.17, `eth/filters` |
| Limits on `eth_getLogs` range from 50 blocks to 10,000 results, with no common error. Code -32005 also means an unhealthy Solana node. So every error halves the range. | MetaMask's and Chainstack's references, and SQD's survey |
| `getMultipleAccounts` takes 100 keys, and `getSignaturesForAddress` returns 1,000 entries, newest first, with an optional time. | Solana's RPC reference, and the types of `@solana/rpc-api` |

A Solana server that has pruned its blocks returns a shorter history, so the command compares `getFirstAvailableBlock` with the month. The first version had a row for each funded wallet's address, which buried the real payees.

## Measurements

Five nodes, the relay, Anvil and LiteSVM shared six cores. Each business had that many wallets on each of the two chains. LiteSVM finalizes in 6.4 s. The ranges are of three runs, and the top-ups ran once.

| Command | 10 wallets | 1,000 wallets |
| --- | --- | --- |
| `wallet show` | 0.05 to 0.06 s | 0.06 s |
| `wallet list --limit 0` | 0.06 s | 0.33 to 0.35 s |
| `treasury run --once`, all empty | 6.8 s | 16.2 s |
| `treasury run --once`, none low | 0.07 s | 0.33 to 0.37 s |
| `statement`, without a cache | 0.10 s | 1.45 to 1.46 s |

In another run, two instances were killed after 0.05 to 1.2 s, 104 times in all. The 2,020 shortfalls got 2,020 top-ups. After 100 purchases, and a refund and a withdrawal on each chain, all 2,002 closing balances equalled the chains'. No public RPC server was called.

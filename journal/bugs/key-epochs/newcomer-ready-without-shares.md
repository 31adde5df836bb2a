# A new operator was ready before it could sign

## Problem

A random black-box schedule replaced operator 1, waited until all five nodes were ready, and rolled back two others.
`/readyz` showed three ready operators throughout, yet payments waited up to 3.7 s, until a fourth had rebuilt. The leader's log
showed the time in the signing round, with the newcomer as the failed signer. It was a caught-up voter, but the resharing had not
reached those wallets. A busy node reshares 500 keys a second, so with 40,000 wallets this state lasts over a minute.

Two holders cannot sign, so the wait is inherent. The fault is the report: `cuvane status` tells the newcomer to wait until it is
ready, and operators stop nodes on that evidence.

## Options

Only the last was built.

| Ready when | Verdict |
| --- | --- |
| The shard has retired the predecessor's epoch | That needs all five operators, so one absent operator would keep a working newcomer unready. |
| A count in the ledger of each operator's missing shares is zero | Exact, but a new stored field for a local report. |
| A scan of the old batches finds none that others can sign with and the newcomer cannot | Chosen. It reads at most 64 summaries in a tick, and runs only on a newcomer before the retirement. |

The scan skips a wallet without three holders, which may be lost for good and would keep the node unready.
`sim.TestNewcomerIsReadyOnlyOnceItCanSign` failed before the change.

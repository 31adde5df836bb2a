# A second Solana withdrawal read the old balance

**Found by** a model that read [the fix for Base](withdrawal-simulates-stale-state.md), and shown by one that tested the clients.

**How it showed.** `--amount 100` and then `--all` signed the whole old balance, which reverted.

**Cause.** The command does not wait for a block, and the balance and the simulation use the confirmed state.

**Fix.** Both first wait, once and for up to 30 s, until the wallet's latest withdrawal is confirmed or 2 minutes old by the local clock.
Models that tested the first version found three faults. It ignored a withdrawal that was sent 31 s after its signature, and one behind 100
payments. After an outage, it waited for the command's own unsent transaction until the blockhash expired.
The second version listed two minutes of payments, which took 14 s in a busy wallet. The third reads the payments of its ten latest authorizations instead; reading all took 32 s for 300. It must search again before the build.

**Cost.** A withdrawal that was never sent delays the next by up to 30 s. `--sign-only` does not wait, or the earlier blockhashes of a
series would expire. Agents' payments are not awaited, since any of them may be sent later or never.

**Tests.** `cli.TestWithdrawSignsOnlyWhatCanExecute`, `cli.TestWithdrawalWaitsOnlyForAnotherRequestID` and
`chainrpc.TestConfirmationIsAwaitedWhileTheBlockhashMayBeValid`.

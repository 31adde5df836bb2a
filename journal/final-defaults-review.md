# Second review of defaults, and of the manual

A model that wrote none of this code reread the caveats, followed the manual on local clusters, and gave each reader
of a file other spellings of a sample.

## Payments lost in a recovery

After three lost voters, a lost request ID was refused for good as `business_frozen`. The manual tells an agent that
a refusal means no signature and that a later attempt needs a new ID, so following it paid twice. Any `PUT` of the
business policy without `frozen` also lifted the freeze, and only the CLI warned.

| Option | Result |
| --- | --- |
| Answer 503 during the freeze | Rejected: the SDKs and agents retry, so the lost ID is signed again as soon as the freeze ends. |
| Record such payments as `failed` | Rejected: it needs a new entry version, and does nothing about the unfreeze. |
| The leader answers 409 `reconciliation_required` until the admin quorum sends the frozen policy unchanged | Chosen. The state is a policy without senders, which was already stored, and `Apply` is unchanged. |

The confirmation is an unchanged policy because a tool that edits or synchronizes policies has no reason to send one.
The check costs the leader one more cache look-up for a payment; that was not measured.

What remains, and is in the manual:

- No node knows the lost IDs. One that the admins miss is signed again. Only a Base authorization is safe, by its nonce.
- An ID that is sent before the reconciliation is no longer recorded as refused, so it must be sent again after it.
- A payment that was open in the surviving log can end as refused although its seal was lost.

## Defaults

| Fault | Change | Test |
| --- | --- | --- |
| The recovery above | | `ledger.TestRecoveryRequiresReconciliationByTheQuorum`, `e2e.TestRecoveryOfThreeLostVoters` |
| A ban applied to one node, and a node that replaced it had none. | A node's status carries its bans, and its operator's other nodes adopt them. The price: one node's wrong ban spreads, and lifting one needs all of them stopped. | `e2e.TestBanReachesOnlyTheOperatorsOwnNodes` |
| The manual's sample configuration puts the key file beside `node.toml`, where the systemd unit cannot write. A ban would stop the node, which would restart without it. | The ban file falls back to the anchor's directory. | `node.TestBanSurvivesARestartWithAnUnwritableKeyDirectory` |
| A payee file in which every row was `blocked` allowed them all. | An error | `policyfile.TestPayeesThatAreAllMarkedAsBlockedAreRejected` |
| `operator recover inspect --output operator.key` destroyed the key file. | It replaces only a report or an approval. | `recovery.TestWriteFileDoesNotReplaceAKeyFile` |
| `export --output admin.pem` destroyed that key, and `audit verify --events` the export. | Errors | `mistakes.txtar` |
| `--profile ""` selected the default cluster, and `--passphrase-file ""` no encryption. | An empty flag is an error. | `mistakes.txtar` |
| A development profile that got a real cluster's ID kept the verifier as its source of blockhashes. | It drops the verifier. | `mistakes.txtar` |
| `amount_above = ""` meant no limit. | An error | `config.TestErrorsNameKeyAndValue` |

A ban spreads with the next status, so a peer that cheats on several nodes at once still gets one failed check on each.

## The manual

Every cited test exists. The commands ran as written, from the creation of a cluster by five operators to a recovery
under an admin quorum of two. The systemd unit, `dev --hosts` and `cuvane-bench search` were not run.
These statements were corrected:

- `healthy` needs more than five voters and no alarm. A drained node that is stopped makes the cluster `degraded`.
- The x402 scheme's Solana transactions do not have the request ID as their memo.
- Two Base authorizations for one request ID cannot both execute.

## File variants

373 variants of 11 samples (both policies, payees, wallet IDs, a transaction, the configuration with deny rules, a workload,
the manifest, a public part, an audit export and `dev.json`) gave no crash and no misread. `audit verify` called an export with
a trailing blank line invalid, and a workload's syntax errors had no line number. Both are fixed. The other rejections name their cause.

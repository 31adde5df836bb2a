# Review of defaults and of the code's design

A model that wrote none of this code reread the warnings in the manual, the journal and the configuration, and
followed one payment through the code. Figures are from a shared 32-core machine.

## Defaults

Each of these had a note in place of a fix.

| Fault | Change | Test |
| --- | --- | --- |
| `vouch_for_disk`, if left in the file, vouched for every later restore of the machine, which can lose signed payments. | `cuvane operator vouch` writes the boot ID into the anchor, so the statement ends at the next reboot. A flag of `cuvane node` would have stayed in the unit file just as well. | `e2e.TestVouchedNodeRejoinsWithTwoOperatorsDown`, `storage.TestTrustAcrossRestarts` |
| A key file that was backed up during `init` could bootstrap a second time with `--skip-peers`. | The bootstrap follows the peers' confirmations and precedes the pending seeds. `--skip-peers` writes only the key file. | `ceremony.TestPendingSeedsAreCompletedWithoutAnotherBootstrap` |
| A node that restarted more often than `log_retention` never archived. | A binary search of the entries' stamps replaces the samples in memory. | `node.TestFindLastOldIndex` |
| `/readyz` failed during a move. | A replica does not count while the operator's voter is on another node. The anchor is still confirmed only when every replica has caught up. | `shard.TestReplicaConditions` |
| A shard's inbox could hold 65,536 messages of 16 MiB. | It also has a bound of 32 MiB. | `shard.TestInboxBoundsPayloadBytes` |
| Unsigned calls competed with a wallet's agents, and with an admin's freeze. | See below. | `server.TestFloodedBusinessIsAuthenticatedBeforeAdmission` |
| `dev --hosts` served metrics on all interfaces. | Loopback. | `devcluster.TestCreateForHostsAndRefuseSecondInit` |
| `approve --yes` approved whatever the agent had put under the request ID. | It needs `--to` and `--amount`. | `approvals.txtar` |
| A payee file allowed the rows that its status column marked as blocked. | Differing statuses are an error. The column is recognized by an English header only. | `policyfile.TestPayeesWithDifferentStatusesAreRejected` |
| A power loss could undo the rename of the ban file. | Its directory is synced. | none |

**The change to archiving exposed an older crash.** Two end-to-end tests failed, because the first run now archived
the newest entries. A replica applies a commit that it has inferred before the Raft library knows of it, and the library
reads those entries later. `ReleaseLog` allowed them to go, and the node stopped. It now stops at the library's
applied index (`replica.TestReleaseLogKeepsEntriesThatTheLibraryHasNotRead`, which fails without that).

### Admission before authentication

| Option | Result |
| --- | --- |
| Verify every call before admission | Rejected: it gives up batch verification, and a 429 would cost a verification (65 µs, against 38 µs for the whole 429). |
| Count a payment against its wallet and key | Rejected: a forged call can name the agent's key, and new keys still fill the business's share. |
| Admit only keys that have succeeded before | Rejected: after a failover every wallet is unknown. |
| Check signature and role first, only for a business with 100 rejections in a second | Chosen. Other businesses pay 8.1, 9.1 and 9.8 ns a call in three runs. |

The price is that 100 forged calls a second make each of that business's calls cost one more verification and one read
on the shard's event loop. The effect of a real flood on latency was not measured.

## Design

The payment's path is eight files, and each package on it has one job.

- **Dead code.** `deadcode -test` reports only an example without output. It cannot see an exported method that only
  its own test calls, so a search by name followed. That removed the transport's streams, a whole kind of connection with its
  own quota, and `Coordinator.GetPaymentCount`. `client.FetchClusterID` went too: it had no caller, and invited pinning
  an ID on one node's word.
- **Duplicates.** Of 94 reported pairs, the first 60 are generated assembly, imports, constants, struct declarations and the
  two-curve branches of `crypto/group`. None was merged.
- **Files.** `shard/set.go` had 414 lines and gave its configuration and readiness to their own files. Signer selection left
  `coordinator/round.go`. Three files of one function each joined their subjects in `ledger`.

## Known and left

- A flood that names many businesses, each with under 100 rejections a second, is admitted unauthenticated. Any flood uses CPU and connections.
- A ban applies to one node of an operator until its file is copied, so a dishonest peer gets one failed check for each node.
- The simulation never calls `ReleaseLog`, which is why it missed the crash above.

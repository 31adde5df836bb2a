# A dishonest leader could record a signed payment as `failed`

**Found by** a model that reviewed [false reports](../../false-reports.md). **Fixed for a good seal and one dishonest operator.**

**How it showed.** A leader recorded a failure or an invalid signature for a seal whose signature had been returned, and retries no longer returned it.

**Cause.** Replicas took the record of an opening on the leader's word.

**Fix.** From entry version 3, `Apply` verifies each recorded signature, in batches of up to 32. A failure is a new command with four signed mask shares that agree, and replicas open
the seal themselves. Shares are signed only after an opening has failed. Any other record is a no-op and raises `forged_record`; the next honest leader opens the seal.
`status=failed` therefore verifies only payments from before the upgrade.

| Design in which only the dishonest case pays | Why not |
| --- | --- |
| Each follower checks the record against its own mask share. | A leader can fit a wrong mask to the two followers that commit the entry. |
| Verify only after a change of leader. | A dishonest leader chooses the terms of its entries. |
| Keep every seal, and correct a record when a read finds it invalid. | It stores 32 to 97 more bytes for each payment, and the event chain and exports already hold the wrong result. |

| Still open | Why |
| --- | --- |
| A leader or signer spoils the seal itself, and opens the right one. | No replica can check a masked seal before it opens. So `failed` still means "treat as paid". |
| Two operators send mask shares that agree with two honest ones on a wrong mask. | It looks like a bad seal with one operator down. Waiting for all five would let any bad signer keep payments open for ever. |
| A leader withholds the signature, or answers `failed`, while it leads. | `failed` has no receipt. The log keeps the seal. |

**Cost.** Five more signature checks for each payment, in the shard's serial step and in every replay. Entry version 3 and peer protocol 9. These are medians of three
12 s runs of `cuvane-bench`, with five nodes and the generator on one 32-core AMD EPYC. Catch-up was not measured.

| Workload | Nodes' CPU for each payment | Other effect |
| --- | --- | --- |
| `capacity.json`, `--rate 3000` | 3.71 to 4.03 ms | p99 from 10 to 11 ms |
| `base.json`, `--rate 3000` | 6.61 to 7.31 ms | p99 from 31 to 33 ms |
| `capacity.json`, `--rate 30000`, which overloads both | 1.22 to 1.49 ms | From 21,000 to 17,400 signed a second |

**Tests.** `sim.TestLeaderCannotMisreportSealedPayment`, and those in `ledger/opening_test.go`. `sim.TestLeaderHoldsSignatureOfPaymentThatProvablyFailed` shows the first open case, and
`sim.TestTwoOperatorsCannotFailAGoodSeal`, which is expected to fail, the second.

`sim.TestLeaderThatSpoilsASealHoldsNoSignature` is the expected failure for the first case.

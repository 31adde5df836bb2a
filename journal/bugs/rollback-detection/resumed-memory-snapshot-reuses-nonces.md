# A resumed snapshot of a node's memory can reuse nonces (open)

**Found by** the design's own analysis. It was not run on a virtual machine.

**How it shows.** The snapshot holds nonces and correlations that the original has used since. A peer that continues the old connection can have one used again, and so learn that operator's share of a wallet.

**What bounds it.** A nonce ends with its connection, which an honest peer has closed or moved past. So it takes a dishonest peer or two live copies, and gives only the resumed operator's shares.

**That bound was wrong for Base.** The correlation pool outlasts connections (S7), so a dishonest peer needs no old connection: it reconnects, claims the old batches in its inventory, and has them used again for as long as the resumed process runs. With the pool on disk, the snapshot also holds the keys of the files, which a snapshot of the disk supplies. An honest peer refuses each correlation that it has used, and so sends no second message under it. Two dishonest operators that learn the resumed one's share have the key. `supply.TestResumedSnapshotReusesCorrelationsOnlyWithADishonestPeer` shows both cases.

| Considered | Why it was not built |
| --- | --- |
| Discard on a changed VM generation ID | Linux's `drivers/virt/vmgenid.c` gives the ID only to the kernel's random generator, so a process cannot read it before each share. A notification would arrive after the process runs again. |
| Discard on a jump of the clocks | A guest's clocks can continue from the snapshot until its time service corrects them, and the peer's request can come first. Pauses would discard the Base pool for nothing. |
| Derive nonces from the request | A coordinator can change the other signers' commitments for the same request, which reveals the share too. |

A snapshot can also fall between any check and the share's computation. Only a counter outside the machine, advanced for each share, would close that.

**Test.** `signer.TestResumedSnapshotReusesNoNonce` is an expected failure, and also checks the bound.

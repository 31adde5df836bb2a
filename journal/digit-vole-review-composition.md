# A review of the digit VOLE's composition

**A model wrote this review. It is no outside audit,** so `digit_vole` stays off by default. The model wrote neither [the argument](digit-vole.md) nor the code. It derived the bounds below before it opened [the first review](digit-vole-review-bounds.md), but the argument already held that review's three corrections. Of the papers, it read only section 3.1 of Half-Tree (ePrint 2022/1431). It found no text of DKLs23 or SoftSpokenOT, so assumption A1 was compared only with the code.

**Result: the argument holds under its assumptions, and the code does what it says.** No way to learn a share or to use a correlation twice was found.

## The bounds

| Term | Derivation | Here | In the argument |
| --- | --- | --- | --- |
| Merged slopes | 56·32,640 slopes make 2^40.6 pairs, and each merges with 2^-255. | `Q·2^-214.4` | `Q·2^-214` |
| One guess | `q·P − 1 = (q·C − 1)/T`, and `C ≤ (H + 2R)/H²` for `H` heads | `2^-97·√(π(1 − π)) + 2^-160.3` | The same |
| All guesses before a failure | `π ≤ 255/256` | `2^-93.003` | `2^-93` |
| The tail's weights | `24·δ` for 16 instances | `N·2^-127.0` | `N·2^-126` |
| Bob's search for `Δ` | A query tests two values. Each passed guess fixes one of 32 trees, so a channel has 33 outcomes. | `(F + 1)·Q′·2^-121.9` | `(F + 1)·Q′·2^-119` |
| The pads' bias | `171·δ` | `N·2^-120.2` | `N·2^-120` |

## The composition

| Attempt | Why it fails |
| --- | --- |
| Alice guesses digits, and reconnects before the check ends. | `acceptResult` bans her for a closed connection too. A batch that passes then is dropped, and one whose check has not started is never checked. |
| She lets Bob's channel time out instead. | He restarts it only while it has no job, and with new digits. |
| She sends a good batch behind a bad one. | Results apply in order, and the ban removes the queue. The ban is stored before any message leaves. |
| A key epoch starts during a check. | The old engine's results are dropped, whether they passed or failed. She learns nothing, but the failure bans nobody. |
| She sends inconsistent trees, or chooses `Δ = 0`. | Lemma 1 needs only that `D_j` is fixed before `θ`, which hashes all 56 digits' bytes. The garbage at Bob's position 0 cancels exactly, because the pads are summed as integers before the reduction. |
| Bob chooses equal rows `M`, or repeats an offer. | The keys of a channel are distinct: an instance takes 728 counter values of its 2^32. Each offer draws a new `Δ`, and Alice's answer enters the channel's ID last. |
| He uses the punctured tree. | Leaves XOR to `Δ`, but only their hashes under unique keys are used. Half-Tree needs global-key queries because `Δ` is an output there. Here no later message depends on `Δ` except through these hashes. |
| He sends a second gadget, or one from an earlier connection. | Alice erases a batch at its first gadget and at a disconnection. Two gadgets would give two correlations with one `a`. |
| He finishes an abandoned channel's batch after a new offer. | That works, once, and yields a valid correlation with its own ID. |
| A peer changes the kind of an offer or an answer. | The ends derive different IDs. A node with the setting off accepts no digit message. A downgrade gives the default protocol. |
| The two VOLEs, or the pool's supplier, share a hash input. | The challenge's domain is shared, but its ID has the domain `digit-id`. Correlation IDs hash the channel. |
| Timing shows a digit. | By reading, no branch or address in Go or in the kernels depends on one. The early return shows which instance failed, in a batch that is discarded. No timing was measured. |

## What the argument understates

1. **One operator's setting exposes every Base key.** It takes two nodes to run the digit VOLE, but a dishonest peer sets its own. Two dishonest operators need only one honest share. A full pool does not help, because Bob can request batches at any time and names the correlation that a round uses. After an error in the protocol, turning the setting off would not undo a leak. The manual now says so.
2. **`F` can exceed 4,000.** Each of 128 dishonest nodes can have a failure in progress with each honest node. That is `F ≤ 6` with one node for each operator, and 24,576 with 64, where Alice's bound is `2^-78.4`.
3. **A1's own error is probably the largest term against Alice.** The extension's check is a polynomial of 65 blocks at a point that Bob can search for. Any of 496 pairs of trees may collide, which bounds one such pass only by about `Q·2^-113`. The bit VOLE has the same term.
4. **No status, metric or log line shows the setting,** so the other operators cannot see who has accepted that risk.

## Agreement with the first review

Both reviews confirm every bound, and found no fault in the code. The first also counts 33 outcomes for one channel, and keeps 129 for any number of channels. That is right: the figure above omits Bob's choice among channels whose guesses have all passed, so **the argument's `2^-119` stands.** It gives the extension's check `2^-122` for one inconsistency, and does not count the pairs. Points 1, 2 and 4 above are not in it.

## Attempts to use a correlation twice

| Check | Result |
| --- | --- |
| Reading the pool, its files, the inventory and both OT paths | Each end erases or marks an item before it returns it. A file's key is erased before the read. A failed write returns the batches and erases its key. |
| The simulation's checker, when Bob repeats one item in each batch, and when Alice draws `a` from 256 values | It reports the reuse in both cases. It knows Bob's half only by its ID, so it would miss an equal `b` under a new ID. |
| Three simulated nodes with a reconnection, a crash, and two power losses, one of which turns the setting off | No reuse. `TestNoDigitCorrelationServesTwice` has five nodes because a rebooted one of three does not vote until its operator vouches. That hid no fault, and `TestNoDigitCorrelationServesTwiceAmongThreeNodes` now covers it. |
| Three real nodes at 400 payments a second: files restored in a running node, swapped in another, and restored after a third was killed | 15,734 signed, and no violation or ban. The second node counted 16,384 lost correlations. |
| Three real nodes at 200 a second, restarted in turn with the setting on everywhere, and then changed at each restart | 5,724 and 6,984 signed, and no violation. The longest wait was 0.85 s. |

The benchmark's checker sees only what clients receive, so the last two rows cannot show a reuse directly. With the setting on at three, two and one of the nodes, their sockets sent 107, 256 and 340 KB a payment, answers and the log included.

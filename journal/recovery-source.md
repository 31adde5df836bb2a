# A recovery names its source

## Problem

Recovery caused 105 of 680 recorded bugs. Most had one cause: the code inferred a fact that the operators could state.

- `inspect` changed the store. It guessed which quarantined copy mattered, from terms, store IDs and `replaced-copies` lists, and restored that one. A wrong guess hid later entries from everyone.
- `approve` ranked the sides of a fork by five costs, and decided whether the freeze could be skipped.
- `apply` verified a state only if its replica ID named another node, so a relabelled copy passed as a backup.

A plan without a freeze also had no recovery hash. Its source could omit the plan's commands, and so leave direct rounds undecided.

## Design

| Step | Rule |
| --- | --- |
| `inspect` | It opens the store and each `set-aside-*` directory through an overlay of symbolic links, repairs only that, and reports every log. A quarantined one is never a voter. |
| `approve` | It proposes the log with the highest term and index. After a fork it proposes none. A source behind another copy is handled as a fork, so that copy's seals are consumed. |
| `apply` | It repairs the store, and verifies each source and each state without an anchor. One function installs a quarantined source or another node's copy. Every plan freezes. |

A quarantined source is installed together with the recovery's entries. With two writes, a crash between them would leave an anchored replica under its old ID.

## Options

| Option | Result |
| --- | --- |
| Let every quarantined copy take part in the detection of forks | Rejected: the dropped side of one fork would make each later recovery a fork. A copy counts there only as the source, and one from before the source's recovery is ignored. |
| `--source` names exactly one copy | Built first. Replicas of one side differ by a few entries in each shard, so naming one drops its fellows' last payments. A value may now list a side, and the longest counts. |
| Advise the copy with the latest entry after a fork | Wrong. An idle recovered log has no later timestamp than the machine that it abandoned, and two simulated returns lost their dropped payments' file. |
| Advise the latest recovery | Wrong if that recovery never had three voters. The table marks it `unfinished`. With that rule, the simulation's choices equal the deleted ranking's in every test. |
| Quarantine a source that lacks a segment, and continue | Rejected: an operator who forgot a download would have to repeat the recovery. `apply` fails instead, and `--source SHARD=none` keeps one shard from blocking the others. |
| Accept such a source without verification | Rejected: a forger would omit a segment. Only data with an anchor is exempt. |
| Open `--copy-from` without a repair | It relied on `inspect` having repaired the source. It is now repaired in its overlay too. |

## Costs

- Businesses reconcile after a harmless fork too, and payments that waited for approval then count until they do.
- Operators can choose an abandoned log. The plan then freezes and consumes the other log's request IDs, but loses its wallets and changes.
- `apply` reads each log again and verifies a live source too. For 30 s of 3,000 requests a second in 32 shards, written by the previous release and so without a certificate, the source's `apply` took 4.2 to 4.4 s instead of 0.11 to 0.14 s. `inspect` took 0.61 to 0.63 s instead of 0.53 to 0.58 s (three alternating runs, six cores, tmpfs). It also reads every quarantined copy.
- The code shrank by 180 of 4,458 lines, with the verification from certificates included. The estimate was 650: the table of copies, `--source` and the overlays replaced most of what was deleted.
- A node that has moved its log's base past a damaged entry, and has no state, is no longer merged with its quarantined copy. The copy is the source, and the later entries count as reported requests.

## Related fixes

| Fault | Fix |
| --- | --- |
| `share-cache` kept the shares of dealings that a recovery had dropped. | A node drops all shares when a log shows a new recovery time, or its store is empty. A marker for each shard was tried first, and would have emptied the cache at each first move of a replica. |
| A node reported missing history for all shards together, so `--abandon-unconfirmed` waited for none. | The flag is in each replica's status. |
| A released index run has no checksum of its pages, so it accepted a similar run's filter file. Restoring a backup over another replica's files could cause that. | The node reads such a run once after each start, until a merge replaces it. |

# Online backups

The manual asked for a stopped node or an atomic snapshot of the volume, and nothing showed that a copy would open.

| Option | Result |
| --- | --- |
| Export a checkpoint's stream | Not built. Each backup would copy the whole request index, and lack the log and the votes that a recovery compares. |
| Pebble's `Checkpoint` | Not built. It copies the file of options, which a state does not have, and knows no runs. |
| **Hard links in the order of references, while removals wait: markers, manifests, data files, and last the logs** | The clone is what a crash would leave, so it needs no new reader, and a restore follows the rules for an old disk. |

The node only links. The command copies, so a slow or hung backup disk cannot stall it. Each backup is a complete directory that shares unchanged
files with the previous one, so there is no chain to replay and no pruning command. The price is that a damaged file stays shared: `--verify` reads everything, and discards such a backup.

Size and modification time decide what is unchanged. Names do not suffice, because a rebuilt replica numbers its files from one again.

Another operator's key file opens that operator's shares from the same dealings, so `--key-backup` compares the operator first.

The first verification passed with zero wallets: a stored state lags its log. It now applies the committed entries first.

A running node refused a backup while one of its replicas did not vote, but a stopped one has no replica status, and copied half of its shards as a complete backup. The stored logs cannot tell a shard that is missing from one that a sibling holds. So the store writes a marker before it sets a shard aside or begins to obtain one, and the running node removes it once each shard has its voter here or on a sibling. Both cases now read only that marker.

## A start with restored or foreign data

| Failure | What the node does | What you do |
| --- | --- | --- |
| `data_dir` belongs to another cluster | Exits and changes nothing in it, as do `init`, `vouch` and `recover`. | Restore the right backup, or empty the directory. |
| `data_dir` is not mounted, or does not match `anchor_file` | `init`, `vouch` and `recover` exit and change neither. | Mount it before you start the node. If the data is lost or restored, remove `anchor_file`. |
| `data_dir` has no `anchor_file` | Takes it for a restored backup. It catches up from three operators that were not restored, and counts toward no quorum before. It exits if an earlier release wrote the data and it is archived and without a business: empty the directory. | If fewer exist, recover. If only the anchor was lost, `vouch` as below. |
| The disk is full or fails | Exits with the error within 5 s. An unreadable sector is only damage. Nothing that it acknowledged is lost. | Free space; systemd restarts it. |
| The machine rebooted while two operators are down, empty or restored from backups | Waits for a third peer that kept its data, because a reboot looks like a restored image. Two suffice if the other two run on restored backups. The log, `/readyz` and `cuvane status` say so. | If the disk was not restored: stop the node, run `cuvane operator vouch --config FILE`, and start it. That holds until the next reboot. A false statement can lose signed payments. |

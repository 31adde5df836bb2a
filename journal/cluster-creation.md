# Cluster creation

## Problem

Five companies must agree on ten seeds, each known to three of them, and then become voters with empty
logs. The second step is safe exactly once: an operator that repeats it after losing its disk forgets
its votes and entries. Any of the five may be interrupted at any point. Creation takes 0.3 s on loopback
(`cuvane dev --create-only`, 64 shards), so the choices below are about safety, not speed.

## Where to record that creation is done

| Option | Failure |
| --- | --- |
| A marker in the data directory or beside the anchor | It is lost in the very wipe that it should guard against. |
| Bootstrap first, then agree on the seeds, with the key file's write as the only commit point | With an old backup of the key file, `init` writes a voter's disk and then waits. The operator interrupts it, restores the right key file and starts that disk. |
| Agree, store the seeds, bootstrap | After a crash between the last two steps, a finished creation cannot be told from an unfinished one. |
| Agree, store the seeds as pending, bootstrap, promote the seeds (the first version) | A backup that was taken between the two writes can bootstrap again. |
| **Agree, bootstrap, store the seeds as pending, report that, promote the seeds** (chosen) | None known. |

Every bootstrap, from any copy of the key file,
needs the other four operators, whose `init` refuses and whose nodes speak another ALPN protocol.

## Interruptions

Contributions are an HMAC of the cluster ID under the key file's secrets, so a repeated run sends the
same values and the others need no restart. An operator leaves only after all four have reported that
their seeds are stored. The last report can still be lost, as in any such protocol. Its recipient already has confirmed
seeds, and finishes with `--skip-peers`. A timeout in place of that flag would let one operator leave
while another still needs its contributions.

## Ports of development clusters

A node that is killed must get its port back, and tests start several clusters at once. Passing
listening sockets to the children would keep a dead node's port accepting connections, which hides the failure
from its peers. Lock files need a shared directory and cleanup. The cluster instead binds the UDP port with the same number
as each TCP port: the kernel arbitrates, and releases the lock when the process dies.

## A wrong guess

The TOML library's strict mode was assumed to reject every unknown key. It matches keys without regard to case, so
`Payees` beside `payees` was accepted, and one deny list replaced the other. Uppercase keys are now an error.

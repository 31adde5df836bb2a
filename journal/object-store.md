# The S3 client

History segments need a store that outlives a disk, and the client runs in the process that holds key shares.

| Option | Result |
| --- | --- |
| A mounted bucket, as a directory | It works as any path does. But a hung mount holds threads, and a FUSE rename need not be atomic. |
| Our own signed requests | Not built. Operators expect the usual sources of credentials, which are most of a client. |
| **aws-sdk-go-v2** | 18 modules, all from one publisher |

What its source and SeaweedFS 4.18 showed:

- It makes three attempts after connection errors and statuses 500, 502, 503 and 504, and has no timeout of its own. Each caller must set one.
- It adds trailing checksums by default. They are off, since every page is verified against a Merkle root.
- Without credentials it asks the instance metadata service. A node should contact nothing that its operator did not name, so that takes `instance_role=true`.
- An interrupted body is `io.ErrUnexpectedEOF`, as a truncated file is. Only `Content-Range` says that an object is short, so a broken connection is not taken for damage.
- SeaweedFS lists `a/1` before `a-b`, unlike S3. The first contract promised ascending names, and the model test against the real server failed. `List` now has no order.

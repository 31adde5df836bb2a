# `audit export` failed at a record above 192 MiB

**Found in** the fix of [oversized records](../moves-and-rebuilds/oversized-record-blocked-rebuilds.md), which only earlier releases could store.

**Cause.** A page holds a whole record in base64, and the Go SDK read at most 256 MiB.

**Fix.** An audit page, and a line of an export, may have 6 GiB.

**Cost.** A dishonest leader can make an export buffer that much before it fails. Only 200 MiB was tried.

**Test.** `client.TestAuditPageWithARecordAbove192MiB`.

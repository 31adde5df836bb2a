# A request that the HTTP layer rejected was signed later

**Found by** a model that tested the ledger.

**How it showed.** A payment that was cut off got 400, and one with 9 KB of added headers 413. Those statuses promise that the signed
request never takes effect, yet a second copy was signed.

**Cause.** The HTTP layer gave final statuses for faults of the transmission. It cannot record such a request, because it cannot verify the
signature.

**Fix.** They are 408 `incomplete_request` and 431 `headers_too_large`, whose outcome is unknown. A body that ends cleanly before its
`Content-Length` is a 408 too; it was a 401.

**Cost.** Two new codes.

**Tests.** `server.TestRequestThatIsCutOffGetsNoFinalRejection` and `server.TestSizeLimits`.

# A bucket with Object Lock rejected every upload

**Found by** a model that tested outside services, with a mock of S3's rule.

**Cause.** S3 requires a checksum with `PutObject` if the bucket has a default retention. The node had turned the SDK's checksums off, because several compatible servers reject trailers.

**Fix.** `Content-MD5`, which is a plain header. **Cost.** One MD5 pass over each object. No real S3 bucket was tried.

**Test.** `objectstore.TestUploadHasTheChecksumThatObjectLockRequires`.

# Google's S3 API rejected every signature

**Found by** a model that tested outside services, with a mock that rewrites the header as Google does.

**Cause.** The AWS SDK signs `Accept-Encoding`, which Google changes before it verifies.

**Fix.** The SDK's step that sets the header now follows the signing. Removing the step would let Go's transport ask for gzip. **Cost.** None. No real bucket was tried.

**Test.** `objectstore.TestSignatureOmitsAcceptEncoding`, which looks at a retry, since the first attempt has set the header by then.

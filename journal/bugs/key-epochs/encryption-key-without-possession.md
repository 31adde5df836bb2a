# An operator could publish an encryption key that it did not have

**Found by** a model that reviewed [the chain of manifests](../../manifest-chain.md).

**How it showed.** A public file could name another operator's encryption key, or the derived key of a vacant slot. The second prevented that slot's vacancy.

**Cause.** Only the identity key signed anything.

**Fix.** `keygen` signs the operator's number, name and identity key with the X25519 scalar, as an Ed25519 signature, and `manifest` and `approve` verify that. Three
approvals include an honest one, so certificates and the SDKs need no change.

**Cost.** A new field in the public file. Releases do not read each other's public files.

**Test.** `keyfile.TestPublicPartProvesPossessionOfItsEncryptionKey`.

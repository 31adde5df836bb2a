# During a replacement, a wallet omitted its unconfirmed operator

**Found by** a model that recorded fault runs with replacements.

**How it showed.** Between `epoch start` and the shard's switch, `GET W` had a proof with four holders and no `unconfirmed_operators`. The SDKs derive the field from the proof, so only plain HTTP saw it.

**Cause.** The server renews the proof under the node's newest manifest, and kept the list that the ledger had computed under the earlier one.

**Fix.** The list is the complement of the renewed proof's holders. **Cost.** None.

**Test.** `server.TestRenewedProofAndUnconfirmedOperatorsAgree`.

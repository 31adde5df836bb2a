# A starting node ignored SIGTERM while `passphrase_command` hung

**Found by** a model that tested the operator's tools.

**Cause.** The program caught the signal, and the command ran under a context that only its timeout of a minute ended. Every tool that reads a key file did the same.

**Fix.** SIGTERM and SIGINT end the command, and the error names the signal. **Cost.** None.

**Test.** `e2e.TestSignalEndsAStartThatWaitsForThePassphraseCommand`.

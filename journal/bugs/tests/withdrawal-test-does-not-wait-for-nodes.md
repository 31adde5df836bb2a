# A withdrawal test failed now and then

**Found by** a model that ran all tests on busy cores. `evm.TestCommandWithdrawsEachAssetInEVM` failed once with "connection refused", and passed 20 times alone.

**Cause.** It restarted all five nodes, and ran the command at once. The command does not retry its first connection.

**Fix.** The test waits until the nodes are ready. The other tests that call `Restart` poll afterwards.

**Test.** The same one.

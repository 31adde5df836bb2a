# The Go SDK's largest timeout overflowed

**Found by** a model that tested the clients.

**How it showed.** With `Config.Timeout` at `math.MaxInt64`, each long poll timed out at once.

**Cause.** The SDK added the wait to the timeout. It also multiplies `Timeout` and `HedgeDelay`.

**Fix.** Both are limited to ten years.

**Cost.** None.

**Tests.** `client.TestLargestTimeoutDoesNotOverflow`.

# An address was offered for funding although one operator could block its funds

**Found by** the model that designed the [key generation](../../key-generation.md), as a known limit.

**How it showed.** With two operators down, `wallet create` and the console gave the address with a warning, and MCP's `get_budget` without one.

**Cause.** Only the absent operators can check their own shares. If one of the three dealers sent both a bad one, only two honest operators hold the key.

**Fix.** The wallet commands, also with `--json`, the console and MCP withhold the address until four operators have signed it. `wallet fund` refuses.

**Cost.** A wallet that is created with two operators down cannot be funded until one returns. The API and the SDKs still return the address with
`unconfirmed_operators`, because they need it to verify signatures.

**Tests.** `cli.TestAddressIsWithheldUntilFourOperatorsConfirmIt` and `web/test/console.test.js`.

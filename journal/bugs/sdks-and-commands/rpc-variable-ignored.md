# `pay` and `mcp` ignored `$CUVANE_SOLANA_RPC_URL`

**Found by** one of the models that tested the manual, the clients, and roles and the platform.

**How it showed.** They used the profile's Solana server although the variable named another.

**Cause.** They read the profile directly.

**Fix.** The variable replaces the profile's server. Alone it still selects none, so that exporting it for `settlement` does not reroute payments.

**Cost.** None.

**Test.** `pay.txtar`.

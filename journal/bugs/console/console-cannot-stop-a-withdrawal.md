# The console could not stop a withdrawal from a frozen target

**Found by** a model that tested the clients and connectors.

**How it showed.** A business was frozen, and a withdrawal from one of its frozen or closed wallets was authorized. No page had a button that stops it, so an admin with only a passkey had no veto.

**Cause.** The page offered "Unfreeze" instead of "Freeze" for a frozen policy, and neither for a closed wallet.

**Fix.** A frozen policy has "Freeze again". A closed wallet has that button too, and its link in the list.

**Test.** The web test "an admin stops a withdrawal from a closed wallet".

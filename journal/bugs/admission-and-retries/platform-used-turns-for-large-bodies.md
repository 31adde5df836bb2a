# A platform key used a business's turns for large bodies

**Found by** a model that tested access rules, by reading.

**How it showed.** A platform key that repeated a business's creation with padding waited in that business's share, and so could give its admins' large edits 429.

**Cause.** A node charged a large body to the business in its path, if its key could send any change there.

**Fix.** Only an admin's call uses the business's share of large bodies, of their memory, and of creations and rotations. Any other key has a share of its own.

**Cost.** A platform key's large calls share one business's capacity, whichever businesses they create.

**Test.** `server.TestPlatformKeyUsesNoTurnOfABusinessForLargeBodies`.

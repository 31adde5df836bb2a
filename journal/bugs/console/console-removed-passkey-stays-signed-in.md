# A removed passkey's page stayed signed in

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** It kept its role and Approve, and then showed a raw error.

**Cause.** The page signed out only for an invalid session proof, and that proof was still valid.

**Fix.** If a passkey's call is forbidden and it cannot read the directory either, the host ends the session. A list also renders the page again if its refresh of the names, once a minute, finds other roles.

**Cost.** One more read for a forbidden call.

**Test.** `web/test/people.test.js`: "the open pages follow the removal of a passkey" and "an open page follows a change of its person's roles".

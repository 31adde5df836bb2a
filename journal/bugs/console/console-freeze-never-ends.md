# The console repeated a lifted freeze without end

**Found by** a model that tested the clients and connectors.

**How it showed.** A freeze took effect, its answer was lost, and another admin lifted it. The dialog then said that it kept trying, and "Freeze now" never froze.

**Cause.** A dialog had one `call_id`, so each later attempt got 409 with `executed`. The SDK reports that as an unknown outcome, which the page repeated.

**Fix.** The console's server reports a rejected copy as final. Each press of the button has its own `call_id`.

**Cost.** Two presses during one outage are two freezes.

**Test.** `console.TestRepetitionOfALiftedFreezeEndsItsDialog`, and the web test "a passkey's freeze outlasts an outage without another prompt".

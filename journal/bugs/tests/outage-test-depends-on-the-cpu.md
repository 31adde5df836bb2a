# The SDK's outage test failed on busy cores

- **Found by** a model that collected the known bugs. It failed again in a run under the race detector, with three runnable threads for each core.
- **How it showed:** in `client.TestOutageCostsFewAttemptsAndEndsForAllCalls`, payments reached the client's timeout of 30 s after the outage had ended.
- **Cause:** the test signs 200 real payments, so that timeout measured the machine.
- **Fix:** `retry.TestAllCallsEndWithinThreeRoundTripsOfTheFirstRetryAfterAnOutage` runs the same 200 calls on a fake clock. It has the same limit on attempts, and requires every answer within 130 ms of the outage's end. The first test keeps its workload and its limit on attempts, with a timeout of 5 minutes. Its first retry must come within 29 s of the outage's end.
- **Cost:** none.

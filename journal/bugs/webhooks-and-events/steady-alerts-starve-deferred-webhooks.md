# Steady alerts kept deferred webhooks from being sent

**Found by** a model that tested the clients and connectors.

**How it showed.** 90 s after a receiver's outage, with one alert every 5 s, 45 of 301 webhooks were still missing.

**Cause.** A deferral ended only while no attempt ran, and that was checked just after a page's attempts had started.

**Fix.** Once the deferral is due, the subscription stops polling until its first attempts have ended, and then reads again.

**Cost.** New alerts wait for up to one request's timeout, once for each deferral.

**Test.** `notify.TestSteadyAlertsDoNotProlongADeferral`.

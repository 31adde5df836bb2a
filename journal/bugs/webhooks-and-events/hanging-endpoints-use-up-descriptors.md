# Hanging webhook endpoints could use up the others' descriptors

**Found by** a model that tested the connectors, by reading.

**How it showed.** Each endpoint that accepted connections and never answered held up to 80, whatever the process's limit.

**Cause.** Connections were bounded only for each endpoint.

**Fix.** The endpoints get equal parts of half the descriptor limit.

**Cost.** Many endpoints under a low limit send fewer webhooks at once.

**Test.** `notify.TestHangingEndpointsKeepWithinTheirConnections`.

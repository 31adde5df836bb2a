# 64 rejected webhooks stopped all later ones of their endpoint

**Found by** a model that tested the clients and connectors.

**How it showed.** A filter rejected 64 refusals whose description had `<script>`. The webhook of a freeze was then never attempted, also after a restart.

**Cause.** A message kept one of the endpoint's 64 slots while it waited for a retry.

**Fix.** A failed message gives its slot up. A first fix excepted answers with `Retry-After`, and a model that tested it found that 64 of those blocked a freeze's webhook too (`notify.TestRetryAfterBlocksNoLaterMessage`). So a throttling endpoint gets every first attempt, and the end of a deferral does not wait for a `Retry-After`. Up to 256 wait in memory. Further ones hold the cursor back, and the endpoint starts again from there once half as many wait, or after an hour.

**Cost.** That new start repeats the messages that were accepted since the cursor, under their IDs. An endpoint that is down gets one attempt for each event.

**Tests.** `notify.TestNoNumberOfRejectedMessagesBlocksALaterOne`.

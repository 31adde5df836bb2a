# 64 rejected webhooks stopped all later ones of their endpoint

**Found by** a model that tested the clients and connectors.

**How it showed.** A filter rejected 64 refusals whose description had `<script>`. The webhook of a freeze was then never attempted, also after a restart.

**Cause.** A message kept one of the endpoint's 64 slots while it waited for a retry.

**Fix.** A failed message gives its slot up, unless the answer has `Retry-After`. Up to 256 wait in memory. Further ones hold the cursor back, and the endpoint starts again from there once half as many wait, or after an hour.

**Cost.** That new start repeats the messages that were accepted since the cursor, under their IDs. An endpoint that is down gets one attempt for each event.

**Tests.** `notify.TestNoNumberOfRejectedMessagesBlocksALaterOne`.

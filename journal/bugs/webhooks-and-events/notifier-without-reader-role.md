# A notifier whose key was only an approver dropped freezes

**Found by** a model that tested the clients and connectors.

**How it showed.** A freeze and a cap warning were never sent, also after the key had become a reader, and nothing was logged.

**Cause.** An approver's page of events omits them, and its cursor passes them.

**Fix.** Such a page has `payments_only`. The notifier then logs a warning and keeps its cursor, unless the endpoint takes only payments.

**Cost.** One optional field. Such an endpoint gets no webhooks until the key is a reader.

**Tests.** `notify.TestPageOfAnApproverAdvancesOnlyACursorOfPayments`.

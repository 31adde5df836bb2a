# One business could stop the Solana relay for all others

**Found by** a model that tested the clients and connectors.

**How it showed.** 500 deliveries from an empty wallet reserved the whole gas balance for over 5 minutes, at no cost.

**Cause.** A rejected transaction can still execute, so it kept its reservation, and only the business's budget limited those.

**Fix.** A business gets a further claim only while it holds at most four times what stays free, of the gas balance and of the queue. A delivery without a claim is not sent. That let five businesses take nearly everything, each four fifths of the rest. So the last tenth goes only to a business that holds under 1/32 of what is free, and 20 such businesses leave over half of it.
That still left 31/32 for each next business, so about 350 filled the queue. The share now also falls with the free fraction of that tenth, so what is free falls as 1/n, and over 2,000 businesses fit.

**Cost.** One business can use four fifths of the gas balance at a time.

**Tests.** `relay.TestOneBusinessLeavesGasForOthers`, `relay.TestSeveralBusinessesLeaveGasForOthers` and `relay.TestThousandBusinessesLeaveRoomForAnother`.

# Calls that shared an AbortSignal stalled the TypeScript client

**Found by** a model that tested the clients.

**How it showed.** With 5,500 payments waiting for approvers under one signal, other payments took up to 16 s, and over 2,000 waits failed.

**Cause.** Each long poll added two listeners to the signal. Node's EventTarget searches its list on each addition and removal.

**Fix.** The SDK adds one listener to a signal, with a set of callbacks. Node's own functions get a child signal. With 8,000 waiting payments, the slowest other one took 0.4 s.

**Cost.** An AbortController for each attempt that has a signal. 8,000 waiting payments take most of a core with or without this change: on a busy machine, one of two runs with separate signals had a payment of 3.1 s.

**Tests.** "calls that share a signal add one listener to it" in `transport.test.ts`.

# A paid response closed the MCP connection

**Found by** a model that tested an agent that buys.

**How it showed.** A tar archive of 1 MiB, mostly NUL bytes, became a message of 13 MiB. The reference client disconnects at 10 MiB, so the result was lost after the payment.

**Cause.** Any valid UTF-8 was sent as text. JSON takes six bytes for a control character, and a result has the body twice.

**Fix.** A text whose JSON exceeds 3 MiB is sent as `body_base64`.

**Cost.** None.

**Tests.** `mcpserver.TestResultOfAnyBodyFitsInOneMessage`.

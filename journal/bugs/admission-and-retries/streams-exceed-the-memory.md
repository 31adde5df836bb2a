# Streams without a key take more memory than a node has

**Found by** a model that tested the node's front and its flow control.

**How it showed.** 93 connections with 1,024 incomplete payment streams each took a node to 5.3 GiB.

**Cause.** Only the number of HTTP/2 calls was bounded. Their headers, partial frames, the start of their bodies and their unread responses counted in no budget.

**Fix.** `http2server.memoryBudget` charges all of those to their connection. Above 768 MiB it closes the connection that holds most, and first those that have carried no valid call. A share of the free part was rejected, because the first connections would leave nothing for later ones.

**Result.** 128 or 400 such connections take at most 2.1 GiB, including garbage.

**Cost.** A few atomic additions for each call. The fixed buffers of a connection, and HTTP/1.1, are still bounded only by the limit on connections.

**Tests.** `http2server.TestEachBufferCountsAgainstItsConnection`, `http2server.TestSmallAnonymousConnectionsEvictNoAuthenticatedOne`.

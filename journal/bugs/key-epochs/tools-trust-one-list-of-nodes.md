# `status` and `epoch start` used one random node's list of nodes

**Found by** a model that tested key epochs.

**How it showed.** One node restarted while its peer links were cut, so it listed only itself. With four ready operators, `status` exited with 3 in about one run of five, and `epoch start` timed out.

**Cause.** Both took `Nodes` from one `GET /v1/cluster`.

**Fix.** `Client.SurveyCluster` asks every node that it knows or learns of, and combines the lists of the newest key epoch. A plain union would keep a departed operator's nodes, which go on listing
themselves. So each node's URL is the one that most other operators give.

**Cost.** One more round trip, or up to 1 s while a node is silent.

**Test.** `client.TestSurveyOutvotesAnIncompleteOrOutdatedList`.

The fix caused [a regression](survey-lists-departed-node.md).

// Package placement decides which node leads each shard, and which of an operator's nodes holds each of
// its replicas.
//
// No plan is stored. Every node computes the same one from the peers' statuses, and carries out its own part.
// Placement is only a hint: a wrong decision costs time, and never a vote.
//
// A plan depends only on what a move does not change: the payments offered to each shard, and each node's
// capacity and delay, which its [Estimator] measures. Latencies under load are no input, because they follow the moves.
//
//  1. A node's score is its predicted utilization. A node with more delay than the median operator counts as
//     busy up to maxFloor even if it is idle, so it leads only what the others have no capacity for.
//  2. A shard moves from a node to one whose score stays clearly lower with it. Each move lowers the higher of two
//     scores, or the load of a node that is at its floor, so a plan ends.
//  3. A node starts to give up shards only for a gain that justifies the delay of their payments, and continues
//     until the scores are about even. Noise thus starts nothing.
//  4. A shard that has changed its leader twice stays, unless its leader is short of capacity or far slower. Then it
//     waits twice as long after each further change, so moves that do not help become rare.
//
// Failures do not wait for any of this. The [Assessor] detects them, and a failed node resigns at once.
//
// Among operators, no report counts for more than the median one, so three operators always share the leadership.
// journal/placement-planner.md has the measurements.
package placement

# One connection for each agent

## Problem

A client compares the manifests of five nodes, so 40,000 agents exceeded a node's limit of connections. The aim is at most 1.2 connections for each agent.

## Options

Each agent had its own Go client, and paid every 10 or 13 s on average. The agents shared the nodes' cores, and each row is one run.

| Option | Agents | Start | Connections |
| --- | ---: | --- | --- |
| Close the others once, 2 s after each refresh | 3,000 | Over 15 s, idle cores | 3,040, and 4,190 during the refreshes |
| The same | 6,000 | Half at once | 11,200 after 30 s |
| The same | 2,500 | Over 15 s, busy cores | 6,900, long after the latency had recovered |
| **Close all but the called shards' leaders, whenever there are others** | 3,000 | Over 15 s, busy cores | 2,700 to 3,480 from 40 s on, including the refreshes |

The wrong guess was that only a refresh opens spare connections. Hedges, late handshakes and changes of leader do too, and a simultaneous start causes all three. The TypeScript SDK still closes them only after a refresh.
The last row preceded one change: a client now keeps all its connections until 2 s after `Connect`.

## A simultaneous start

With the first option and eight cores, 3,000 agents started at once beside 3,000 connected ones, and took up to 8 s to connect. No connected agent's payment failed. Their p99 rose from 20 to 330 ms, and the longest took 0.5 s.
One node logged about 100 changes of leader in 32 shards within 45 s. The run does not tell how much of that the generator's own CPU caused.

# Admission that follows the queueing delay

## Problem

[Under failures at peak](failures-at-peak.md), the window was several times the work in flight (cause B), timeouts multiplied the load (C), and a 429 came after up to 1.5 s (D).

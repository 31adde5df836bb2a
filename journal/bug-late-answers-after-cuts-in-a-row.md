# Calls got 429 for 7 s after four cuts in a row

- **Found by** a model that recorded fault runs at 3,000 payments a second, with 40,800 wallets and at most two operators affected.
- **How it showed:** after four links were cut within 7 s, Solana calls got 429 for about 7 s, and 7,219 calls were late. The nodes and the generator shared eight cores, which were 54 to 82% busy. A full test run had just started on the machine's other cores and its disk.
- **Cause:** not traced. Payments waited 0.5 to 0.7 s for their verification, and each later stage took 100 to 300 ms. The shedding by fair share is a suspect that nobody has tested.
- **Attempts:** the same cuts as a fixed schedule gave 0.83 s, both with that shedding and before it existed.
- **Test:** none reproduces it.

| Run of 70 s | Solana, Base and hot wallets, a second | Faults | Longest wait | Late calls |
| --- | --- | --- | --- | --- |
| 1 | 2,400, 300, 300 | Cuts, pauses, restarts | 8.77 s | 7,219 |
| 1 again, with another schedule | The same | The same, at CPUs 88% busy | 3.06 s | 89 |
| 2 | The same | Also a wipe | 1.44 s | 0 |
| 3, round trips of 20 ms | The same | Also packet loss | 1.69 s | 0 |
| 4, on tmpfs | 1,900, 800, 300 | Cuts, kills | 1.57 s | 0 |
| 5, round trips of 70 ms, on tmpfs | 2,400, 300, 300 | Cuts, pauses, restarts | 2.21 s | 2 |

No run broke another promise.

# A merge of the index filled `data_dir`, and the node exited at every start

**Found by** a model that tested the request index.

**Symptom.** With 35% of its disk free, a node exited with `no space left on device`, and again within seconds of each start. All five operators apply the same
keys, so they reach that merge together.

**Cause.** A merge writes a copy of its inputs. It checked no free space, and its `ENOSPC` failed the store.

**Fix.** A merge with input runs checks that the rest of all running merges fits beside the reserve, at its start and after each 65,536 keys. If not, or after
`ENOSPC`, it removes its output and marks its oldest run. Later merges leave that run out, so the newer ones still merge. The `index_merge` task reports the missing
bytes, and lifts the mark once they are free.

**Cost.** While a merge waits, there are more runs to read, and their filters can exceed `index_filter_size`.

**Test.** `keyindex.TestMergeThatDoesNotFitIsPostponed`.

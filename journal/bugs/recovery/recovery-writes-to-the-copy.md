# `recover apply --copy-from` wrote to the copy

**Symptom.** After an import from an online backup, a hash of every file showed two changes in it: `LOCK` and an `.outline` file. Opening a store also
rewrites the log's end in place, and unchanged files of successive backups are hard links to each other. The manual told operators to copy the backup first.

| Option | Result |
| --- | --- |
| A read-only mode of the store | Not built. The log, the catalog, Pebble, the key index and the upgrade would each need it, and an earlier release's store must be migrated to be read at all. |
| Hard links, as `backup --verify` uses | They need one file system, and the write of the log's end goes through them. |
| A full temporary copy | It needs the space of the copy's log and states in `data_dir`, beside the import. |
| Symbolic links, and a private copy of a file before its first write (chosen) | About 70 lines, in the file system that all storage code already uses. |

A shared lock on the copy's `LOCK` still refuses a running node's directory. POSIX locks belong to the process, so the node's own `data_dir` is refused by comparison.

**Checked on processes.** An unprivileged user imported a read-only copy on another file system, of this format and of the fourth release's. Both stayed
byte-identical, and all 233 and 235 signatures were returned again. An import that was killed four times then completed.

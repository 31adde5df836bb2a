# Faults of `passphrase_command`

Five processes ran with it from `keygen` through a backup, a key epoch and a recovery. No output or log held the passphrase. These failed:

| Case | Before | Now |
| --- | --- | --- |
| The command leaves a process with its output open, as one that starts an agent does | Each read waited for that process, and failed after a minute. | The read ends 2 s after the command. |
| A script hangs in a child process | The error came after 120 s, not the documented minute. | It comes after 62 s. |
| A notice on standard output | "incorrect passphrase". `keygen` would make the notice part of the passphrase. | Several lines are an error. Taking the first or last would be a guess. |
| `["./print"]` | Relative to the working directory | Relative to the configuration file, like every other path |
| A path that starts with `~` | A directory of that name beside the file | An error. Expanding it would move an existing node's data, and differ between the node's user and an operator's. |

A process group would end a hung command's children too, but would take the terminal from a command that prompts for a PIN.

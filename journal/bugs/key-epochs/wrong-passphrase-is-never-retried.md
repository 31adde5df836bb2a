# One wrong passphrase disabled a key file until a restart

A model that tested the operator's tools found it.

**How it showed.** `passphrase_command` printed an error page and exited with 0 for the second key file. The node stayed unready, and asked for a file that was there.

**Cause.** The keyring decrypted an unchanged file only once, whatever the passphrase had been.

**Fix.** A wrong passphrase is retried like a missing one, after 10 s and then with a delay that doubles up to 5 minutes. `/readyz` and a failed `backup --verify` name the cause.

**Cost.** A file with another passphrase takes a second of CPU and a warning every 5 minutes.

**Test.** `config.TestKeyFileIsLoadedAgainAfterAWrongPassphrase`.

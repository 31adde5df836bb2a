# The webhook sample left its secret readable by every user

**Found by** a model that followed the manual.

**Cause.** The sample created `notify.toml` under the default umask, and `cuvane notify` accepted any mode.

**Fix.** The sample creates the file with mode 600. The command removes other users' access and says so, or fails if it cannot. Refusing, as for key files, would stop the webhooks of everyone who
followed the sample, freezes included. **Cost.** A read-only mount needs a stricter mode.

**Test.** `notify.TestLoadingRemovesOtherUsersAccessToTheSecrets`.

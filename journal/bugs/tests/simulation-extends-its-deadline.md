# The simulation gave a pending checkpoint extra time to converge

- **Found by** a model that collected the known bugs, in the history of the tests.
- **How it showed:** since 4997852, `healAll` extended its deadline while a replica awaited a checkpoint, so a slow fetch passed.
- **Cause:** a seed had failed, and the limit was raised in place of a fix.
- **Fix:** the deadline is again 10 s and the time to stream the state. The system needed no further change: all default seeds pass, and so do over 1,600 new ones from 7000000 on.
- One new seed failed for [another reason](simulated-admin-names-another-freeze.md).
- **Cost:** none.
- **Test:** every random run of the simulation ends with `healAll`.

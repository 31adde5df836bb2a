# The platform's commands named a variable that they ignore

**Found by** one of the models that tested the manual, the clients, and roles and the platform.

**How it showed.** Their help named `$CUVANE_KEY`, which had no effect.

**Cause.** They shared the flag's text with the business's commands.

**Fix.** The help was corrected. The variable holds a business's key, which would replace the platform's.

**Cost.** None.

**Test.** None.

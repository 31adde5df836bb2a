# A touch test sometimes paused the clock on a disabled button

**Found by** the model that changed the console's freeze controls, in 2 of 12 runs on a busy machine.

**How it showed.** The web test "repeated taps that land on a new dialog neither decide nor close it" timed out while it waited for an enabled button.

**Cause.** Its helper jumps the page's clock by a minute and pauses it. A change of the page after that pause, such as the answer to the poll that the jump starts, disables the buttons until a timer fires.

**Fix.** The helper advances the paused clock until no call is pending and the button is enabled. The taps and the assertions are unchanged.

**Test.** The same file, which then passed 20 of 20 runs, ten at a time.

# On a phone, the console decided payments that the approver had not seen

**Found by** a model that tested the console.

**How it showed.** The dialog opened under the finger and took the second tap of a double tap. A second tap on its confirming button opened
the next payment's dialog, and a refresh moved another card under the finger. With a description of 1,000 characters, the amount and
the payee were off screen.

**Cause.** Buttons accepted input as soon as they appeared or moved. The whole dialog scrolled to Cancel, which has the focus.

**Fix.** One `MutationObserver` disables the buttons of decisions for 750 ms after any change of the page, and an ignored click restarts that
time. This also keeps a second tap from closing a failure's message. Only the dialog's details and message scroll.

**Cost.** A decision takes at least 1.5 s.

**Test.** `web/test/touch.test.js`.

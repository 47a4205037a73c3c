# The example never revoked an account beside a byte-order mark or a space

**Found by** an independent model-run test.

**Symptom.** With an accounts file that Excel had saved, or a line that ended with a space, `RecheckMain` printed nothing for a banned account.

**Cause.** It took each line verbatim. The altered key was valid and absent.

**Fix.** It strips white space and format characters from both ends of each line.

**Cost.** None.

**Test.** `RecheckMainTest`

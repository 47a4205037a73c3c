# `ban -hKEY` printed the help, and the example merged invalid ids

**Found by** a model-run reading of the code.

**Symptom.** `ban account:1 -hKEY` exited with 0 and banned nothing. The example service stored ids with invalid UTF-8 under
U+FFFD, which joins their owners, and stopped at a blank line.

**Cause.** The parser read `-hKEY` as a cluster of short options, and a request for help suppresses all usage errors. The
example's decoder replaced invalid bytes silently.

**Fix.** Short options do not cluster, so the key is a usage error. The example skips blank lines, and reports a line with
U+FFFD as `UNCHECKED` without storing it.

**Tests.** `MainTest.doesNotTakeKeyForHelpOption`, `CheckoutServiceTest.skipsBlankLineAndStoresNothingForInvalidUtf8`.

# A running export outlived the revocation of its token

**Found by** a model-run review of open leads.

**Symptom.** A reader began an export, and its token was removed. New requests got a 401, but the export sent its remaining 80 MB.

**Cause.** An HTTP request was checked only at its head. A gRPC stream was not affected: it is checked at each call, and by a timer.

**Fix.** An export checks its token before each chunk. A revocation, or the server's removal, closes the connection before the last line.

**Cost.** None. What the socket has already taken is still delivered.

**Test.** `AccessControlTest.closesRunningExportOfRevokedToken`

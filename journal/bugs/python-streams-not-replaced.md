# The Python client kept streams that it should have replaced

**Found by** an independent model-run test.

**Symptom.** After one outage, a hedge went to the same silent server. When an old token was removed, checks failed although the token function had
the new one.

**Cause.** A second stream to a suspected server stayed, and counted as another server. The function was called only for a new stream.

**Fix.** A hedge prefers another server, and a duplicate stream gets no calls, closes and does not count. After `UNAUTHENTICATED` the client asks the
function again, and replaces the streams if the token is another. Polling the function instead would call it every second, which its contract does not
allow for.

**Cost.** The first calls after a revocation wait for a handshake.

**Test.** `test_closes_the_second_stream_to_a_server_that_answers_again`, `test_retries_with_a_rotated_token`

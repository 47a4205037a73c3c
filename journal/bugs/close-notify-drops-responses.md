# A TLS half-close dropped the responses

**Found by** a model-run review of the journal.

**Symptom.** Three pipelined writes before a `close_notify` got no response on 100 of 100 connections. After a TCP half-close they were answered.

**Cause.** In TLS 1.3 that alert ends one direction. BoringSSL supports that, but Netty's engine closes both, so `Connection` closed the channel.

**Fix.** `CloseNotifyHandler` keeps the engine's output open, detects the alert, and discards later input. `Connection` treats it as a TCP
half-close. On running servers all 100 connections got all three responses, and 100 bans without `basedOnVersion` got a 400 and had no effect.
Input after the alert did not raise resident memory. TLS 1.2 still closes at once, as that protocol requires, and so does HTTP/2.

Holding back encrypted records while a request runs was rejected: it would hide the alert from the check for abandoned bans.

**Cost.** One native call for each read. The handler sets the private field `receivedShutdown` of Netty's engine, so `TlsTest` must pass after each upgrade of Netty.

**Tests.** `TlsTest`. `answersRequestThatPrecedesCloseNotify` now decrypts the response, and runs only for TLS 1.3.
`closesAtCloseNotifyOfTls12WhileRequestRuns` replaces its cases for TLS 1.2, which demanded what RFC 5246 forbids.

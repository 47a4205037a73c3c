# A planned stop failed the waiting reads of the change feed

- **Found by** an independent model-run test.
- **Symptom.** A consumer with a long wait got a timeout whenever its server was restarted.
- **Cause.** The server drained for less time than the wait lasted, and closed the connection without an answer.
- **Fix.** While a server drains, a read waits for at most 0.5 s, and is answered with an empty page.
- **Test.** `ChangeFeedTest`.

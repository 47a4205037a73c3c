# The Java client tried only the first address of a host name

- **Found by** an independent model-run test of the Java client.
- **Symptom.** A name had the addresses of several servers. While the first was down, every call failed.
- **Cause.** Each connection resolved the name to one address.
- **Fix.** `Dialer` tries all addresses in turn, and one that has failed in the last 30 s last. Servers still use one address for each peer, since a peer is one process.
- **Correction.** The first form preferred the address that last worked. An independent model-run test then kept a client on a cut-off server although the name's order had changed.
  The resolver's order now holds, and an address that is left for its 5xx responses counts as failed. After a further such test, so does one whose TLS handshake fails, as on a paused server.
- **Test.** `DialerTest`.

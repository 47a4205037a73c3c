# The Java client tried only the first address of a host name

- **Found by** an independent model-run test of the Java client.
- **Symptom.** A name had the addresses of several servers. While the first was down, every call failed.
- **Cause.** Each connection resolved the name to one address.
- **Fix.** `Dialer` tries all addresses in turn, starting with the one that last worked. Servers still use one address for each peer, since a peer is one process.
- **Test.** `DialerTest`.

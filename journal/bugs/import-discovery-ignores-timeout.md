# The first request of `import` ignored `--timeout-seconds`

- **Found by** an independent model-run test of the clients.
- **Symptom.** With `--timeout-seconds 120`, a server that paused for over 5 s failed the command before it had stored anything.
- **Cause.** The discovery of the other servers used a client with default options.
- **Fix.** It uses the command's options.
- **Cost.** None.
- **Test.** `BanOrderClusterTest.appliesTimeoutOptionToDiscovery`

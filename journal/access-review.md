# Trust between servers, tokens and copied bans

**Problem.** A review listed these cases beside the holes of the read and write roles, which are fixed. Each needed a fix, or a reason why it is no hole.
[Erased keys](erased-keys-outside-the-cluster.md) have their own entry.

| Case | Verdict |
| --- | --- |
| A server whose peer key has leaked can forward frames in the name of any other | Signing forwarded frames would protect nothing. Raft tolerates crashes and not lies: under its own name, a member can already win an election and commit any entry, and as a gateway it can send every write and removal. Its removal ends all of that. |
| Every pod of the chart mounts every server's key | For the same reason, one key gives what all give, until the operator removes that server. After a compromised pod, all certificates must therefore be replaced together with the CA. A StatefulSet has one pod template, and so cannot mount a Secret for each ordinal. |
| A removed server's certificate stays valid for clients | It names only that server's host, so it helps only somebody who also controls that address, and only against a client that still lists it. TLS clients have no revocation without a service for it. Replacing the CA ends it. |
| A server that has missed a rotation accepts the revoked token | Its configuration is its only authority, so that an operator who has lost the admin token, or the root's majority, can still get in. The status is `DEGRADED` and names the server as soon as it runs, and `add-server` refuses meanwhile. Tokens in the root's log would close the window, and would be a new feature. |
| In a local cluster without tokens, every local program is an admin | It listens only on loopback, refuses other origins, and is for trials. A cluster on several machines has tokens by default. |
| A writer states the time and the token name of a copied ban | A restore needs that. The history then always has `importedBy` with the caller's own token, which a writer cannot leave out or choose, and the audit line has it too. |

# Which servers may connect

## The problem

Any process with a peer certificate was a full member. A removed server kept reading, exporting and unbanning through its
peers, with the tokens of its old configuration. A server with another `hashSeed` and an empty disk looked nodes up on the
wrong shards and answered `exists: false`. Under a CA that several clusters share, each one's certificates were valid in all.

## Removed servers

| Option | Result |
| --- | --- |
| The removed server stops itself | It may be down during its removal, and need not cooperate |
| Refuse every id that the placement lacks | A server with an empty disk may know only servers that are gone. It would refuse the members that could tell it. |
| Also admit an unknown id whose placement is newer | Joins work, and servers that 0.3.0 removed are refused. But the epoch is the peer's own claim. |
| **That, and keep the removed ids** | A removed id is refused whatever it claims. The ids stay in the list of leaving servers, so no format changes. |

The first version only closed the connection. The simulated network applies the same rule, and 18 regression runs then failed:
a removed server no longer heard the last placement, so it kept its replicas on disk. The refusal now carries that placement
as its only frame. The process stays up and answers 503 with the reason, because a supervisor would restart it in a loop.

## Settings

The handshake carries the values and not a digest, so that the error names the setting. Two servers that disagree cannot tell
which is wrong, so only one whose data directory has never met an agreeing peer exits.

Writing the identity file at the first start made the corrected configuration fail next. Writing it after the first agreeing
peer was not enough either: a start with `shardCount` 13 for 3 left empty replicas that crashed the next start. Such a state has
exchanged no frame, so it is deleted when the settings change. A state whose identity file is merely lost is never deleted.

## Certificates

The cluster id is part of the DNS name, which any CA can issue, unlike a private extension. The old name stays valid when the
issuer's subject is that of the cluster's generated CA, so those clusters upgrade with their files.

Reloading compares the files' contents each second. Modification times and watch events miss replaced links. A handshake in
memory tests each new pair, which finds a mismatched key, a wrong CA and a missing key usage with one check.

# Going back lost a ban that had been exported

**Found by** an independent model-run test of upgrades, which followed "Going back" in docs/upgrading.md.

**How it showed.** A node was banned and unbanned under 0.4.0, and banned again under 0.5.0. After the copies were put back and the
export was imported, it was clean. `import` of 0.5.0 stored nothing on the old servers, and that of 0.3.0 rejected the line of a bare node.

**Cause.** The procedure was a live import, which keeps the cluster's opposite decisions, and it named no release for the importer.

**Fix.** The procedure is now a restore into a new cluster, with the earlier release's `import`. For 0.3.0 each bare node becomes a ban
and an unban, because that release creates no node for an unban alone.

Release 0.3.0 also refused the keys of an export whose id is `null`, `undefined` or `nan`: `import` skipped 8 of 19 rows, one of them a ban, and exited with 1.
The procedure now empties its lists of placeholders, which restored all but a row with a blank id. That release cannot store such a key.
`import` of 0.4.0 restored all 19.

**Cost.** Versions and component ids are new.

**Test.** It needs the earlier releases' programs, so CI does not run it. It was run on three servers for 0.4.0 and for 0.3.0, with bans
and unbans that reverse earlier ones, bans of absent nodes, bare nodes, and keys with quotes, backslashes and number formats. The existence,
ban state, component size and banned count of all 910 compared keys were equal, and `import` exited with 0.

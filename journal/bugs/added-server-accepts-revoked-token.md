# An added server accepted a revoked token

**Found by** an independent model-run test of membership changes.

**Symptom.** After a rotation on all servers, `cluster add-server` wrote a configuration with the revoked token and without
the cluster's placeholders. That token unbanned an account, and `status` said `HEALTHY`.

**Cause.** The command copied both settings from the operator's directory, which no server reads, and nothing compared the
servers' settings.

**Fix.** `add-server` reads them from every server that is up (`/v1/admin/access-settings`), and refuses unless they agree.
Each server also reports a digest of both settings to the root, whose summary names the exceptions for `status`, the console
and an alert. The digest stays between servers, so a reader cannot test guesses of a token against it. A server whose own
file still lists a revoked token accepts it until that file is corrected.

**Test.** `DeploymentIT.givesAddedServerTheSettingsInUseAndReportsDifferences`

# `add-server` accepted another server's peer port as an HTTP port

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** After a server's directory had moved to its host, a second server was registered on the next port.
- **Cause.** Only the configurations in the cluster's directory were compared.
- **Fix.** The addresses in the cluster's status are compared too.
- **Test.** `DeploymentIT.givesAddedServerTheSettingsInUseAndReportsDifferences`.

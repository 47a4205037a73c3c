# add-server used only the admin token of the cluster's creation

- **Found by** an independent model-run test.
- **Symptom.** After a rotation it failed with a 401 that named no file, and ignored `STITCHGRAPH_TOKEN`.
- **Cause.** It read `admin.token` of the deployment's directory, which a rotation does not change.
- **Fix.** It tries that file and then the variable, and names both if neither is accepted.
- **Test.** `DeploymentIT.namesTheTokenFileOfAnAdditionAfterTheAdminTokenWasRotated`.

# Nothing told how to start a server whose removal a disk restore had undone

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** The root waited for that server, and `cluster start --server` said only that there was none.
- **Cause.** The removal renames its configuration, which no document or message mentioned.
- **Fix.** The procedure and the refusal name the file. The command does not rename it, because a server that is still removed must stay stopped, and the cluster cannot be asked.
- **Test.** `LocalClusterIT`.

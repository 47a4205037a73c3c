# `cluster start` failed while another server's removal ended

- **Found by:** An independent model-run test of the operator's tools.
- **Symptom:** The command exited with `config.json: no such file or directory`, and its server stayed stopped.
- **Cause:** It tested for each configuration before it read it, and the removal renamed the file in between.
- **Fix:** It reads the file, and takes a missing one for a removed server.
- **Test:** `ClusterDirectoryTest`

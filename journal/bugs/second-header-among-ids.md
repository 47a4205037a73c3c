# A second header among ids was imported as data

- **Found by** a model-run review of the documented limits.
- **Symptom.** With `--verbatim-keys`, or in one column under an ordinary name, the header of a concatenated file became a key, and the rows below it got the first file's prefixes.
- **Cause.** The option for keys such as `216.0` also turned off the search for headers, and one ordinary name never counted.
- **Fix.** Such a row refuses the input if every other row has an id, such as a number or a typed key.
- **What remains.** In `user,item`, `ann,book`, `user,shop`, the last row is also a valid edge, since the keys are words. The two files have the same bytes. So has a list without a header whose one word is a node.
- **Cost.** A table of ids with a node such as `card_id` needs a file of its own for that row.
- **Test.** `WordKeysTest.refusesOtherHeader`

# A batch that raced a load's seal got a 400, and was partly loaded

- **Found by** a model's reading of the code, during an independent test of bulk loads.
- **Cause.** A batch goes to several shards, which are sealed one by one. One shard's refusal became `INVALID_ARGUMENT`, which says
  that nothing was stored.
- **Fix.** Once a batch has left the gateway, a shard's refusal is `UNAVAILABLE`, whose outcome is unknown. Only a loader that finishes
  its part before all batches are answered can see it. It costs nothing.
- **Test.** `UploadTest.reportsAnUnknownOutcomeForABatchThatOnlySomeShardsHaveAccepted`.

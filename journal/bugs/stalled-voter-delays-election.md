# A stalled voter delayed each repeated election by 6 s

- **Found by** a model-run review, and then reproduced by the test below.
- **Symptom.** With one of five simulated voters stalled and 5% frame loss, 11 of 60 failovers took 6 to 19 s. The others took at most 0.3 s.
- **Cause.** An election's timeout included three times the longest sync of any peer, up to 2 s each, although the other voters were a majority.
- **Fix.** A sync of over 2 s does not count if the other current voters are a majority. Shorter ones still count, so slow disks keep their timeouts.
- **Limit.** A stall that begins with the election can delay it by 2 s.
- **Cost.** None.
- **Test.** `ElectionTest.repeatsElectionWithoutWaitingForStalledVoter`.

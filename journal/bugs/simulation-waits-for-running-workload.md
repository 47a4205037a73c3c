# The simulation waited for a workload that had not stopped

- **Found by** seeds 7400120 and 7400186 of the simulation, at commit 399474b4.
- **Symptom.** "timeout=PT30S passed before every call is done", in a cluster that answered every call.
- **Cause.** In a busy phase, the end of `historyDays` waited for a moment without any open call, which the paths to bans had made too rare. And with `storeReadCost=9`, twelve exports of the workload needed over 30 s after its stop.
- **Fix.** The first wait covers only the calls sent before it. An export of the workload requests at most 1,000 chunks after the stop. The final exports are complete as before, and no timeout has changed. A failed wait names its open calls.
- **Tests.** `RecordingClientTest`.

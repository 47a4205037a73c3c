# A small removal waited for a whole audit

- **Found by** a review of the rule that an operation ends within three times its quiet duration beside a looping audit.
- **Symptom.** The removal of one edge takes a fraction of a second, and an audit of the real graph nearly five minutes. An erasure that arrived during an audit waited for its end.
- **Cause.** The root gave only one operation a coordinator, because the workers of two jobs would share one memory budget. The local planner has no workers, and an audit reads one fixed version.
- **Fix.** From cluster version 7 on, a removal gets a coordinator beside an audit, on another server. It passes no load and no waiting retention. If it needs the full planner, it waits for that audit, and its phase says so.
- **Cost.** None for requests. A cluster of one server still waits.
- **Test.** `RemovalBesideAuditTest`.

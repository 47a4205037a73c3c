# One server that kept restarting blocked all automatic replacement

**Found by** a model-run reading of the code.

**Symptom.** A dead server was never replaced while another went down more often than every 30 s.

**Cause.** Any change in the set of down servers restarted one timer.

**Fix.** That timer restarts only after an outage, a change of leader or the return of a long absent server. A server that
was down in the last 30 s merely gets no replica.

**Test.** `VoterCountTest.replacesDeadServerWhileAnotherRestartsRepeatedly`

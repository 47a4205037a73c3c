# A tar archive that was cut after a long name imported with exit code 0

**Found by** an independent model-run test of imports.

**Symptom.** All later members were dropped without a message.

**Cause.** Any record after the last member's data was taken for the end marker, and a GNU long-name record is such a record.

**Fix.** The reader must have seen a record of zeros.

**Test.** `InputFormatsTest.refusesTarThatEndsAfterAnyRecordOfLongNames`

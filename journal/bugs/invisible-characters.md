# The commands printed some invisible characters unescaped

**Found by** a model-run reading of the code.

**Symptom.** A key with U+3164 or U+FE0F printed like the key without it.

**Cause.** `TerminalText` went by the general category, in which those are letters and marks.

**Fix.** It also escapes the rest of Unicode's default ignorable code points.

**Test.** `StatusReportTest.escapesLettersAndMarksThatAreInvisible`

# Names of loads and audits were limited in bytes

- **Found by** a model's comparison of the code with the OpenAPI document, which allows 128 characters.
- **Symptom.** A name of 65 Cyrillic letters got a 400.
- **Fix.** `LoadRequests` counts code points. A name now takes up to 512 bytes in the operation table.
- **Test.** `OperationCallsTest.limitsNamesInCharacters`.

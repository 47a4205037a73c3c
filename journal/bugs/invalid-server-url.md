# An invalid server URL was committed, and broke `import`

**Found by** an independent model-run test of requests.

**Symptom.** `POST /v1/admin/servers` accepted port 74000. `import` and `remove-server` then failed on that URL.

**Cause.** The endpoint's patterns accepted more than the parsers that later read the addresses.

**Fix.** It uses the configuration's parser. The commands skip an advertised URL that does not parse, because earlier
releases may have stored one.

**Test.** `ValidationTest.namesTheInvalidField`

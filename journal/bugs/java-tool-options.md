# Ordinary values of `JAVA_TOOL_OPTIONS` stopped a server from starting

**Found by** an independent model-run test of the launcher.

**Symptom.** With `-Xlog:gc` the start failed with "Could not find or load main class", and with `-XX:+UseG1GC` without a
message.

**Cause.** The launcher took every line that a helper JVM printed for an option, and always named a collector, of which a JVM
accepts only one.

**Fix.** Option lines have a prefix. A collector from any of the JVM's three environment variables, or from
`STITCHGRAPH_JAVA_OPTS`, replaces the launcher's in every command.

**Test.** `PackageIT.startsServerWithCollectorAndLoggingFromJavaToolOptions`

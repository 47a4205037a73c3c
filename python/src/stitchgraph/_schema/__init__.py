"""Generated from stitchgraph.proto by `bin/test-python --generate`."""

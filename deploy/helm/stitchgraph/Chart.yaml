apiVersion: v2
name: stitchgraph
description: A sharded, replicated graph store for fraud checks
type: application
version: 1.0.0
kubeVersion: ">=1.25.0-0"

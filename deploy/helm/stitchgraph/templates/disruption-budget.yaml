apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace }}
  labels: {{- include "stitchgraph.serverLabels" . | nindent 4 }}
spec:
  # Any two servers can be the majority of a shard.
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "stitchgraph.serverLabels" . | nindent 6 }}

{{- /* A StatefulSet has one template for all pods. It adopts these claims by name, and each volume keeps its pod in one zone. */}}
{{- $classNames := .Values.storage.zonalClassNames }}
{{- if $classNames }}
{{- range $ordinal := until (int .Values.replicas) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $.Release.Name }}-{{ $ordinal }}
  namespace: {{ $.Release.Namespace }}
  labels: {{- include "stitchgraph.serverLabels" $ | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep
spec: {{- include "stitchgraph.claimSpec" (dict "size" $.Values.storage.size "className" (index $classNames (mod $ordinal (len $classNames)))) | nindent 2 }}
{{- end }}
{{- end }}

apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  namespace: {{ .Release.Namespace }}
  labels: {{- include "stitchgraph.serverLabels" . | nindent 4 }}
spec:
  clusterIP: None
  # A server must reach its peers to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "stitchgraph.serverLabels" . | nindent 4 }}
  ports:
    - { name: https, port: 7400, targetPort: https }
    - { name: peer, port: 7401, targetPort: peer }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace }}
  labels: {{- include "stitchgraph.serverLabels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "stitchgraph.serverLabels" . | nindent 4 }}
  ports:
    - { name: https, port: 7400, targetPort: https }

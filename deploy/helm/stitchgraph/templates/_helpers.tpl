{{- define "stitchgraph.labels" -}}
app.kubernetes.io/name: stitchgraph
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* Selects the servers, and not the pod of the bootstrap Job. */}}
{{- define "stitchgraph.serverLabels" -}}
{{ include "stitchgraph.labels" . }}
app.kubernetes.io/component: server
{{- end }}

{{- define "stitchgraph.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- with .Values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- end }}

{{- define "stitchgraph.containerSettings" -}}
image: {{ required "the value image must name an image that is built from deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{/* Takes a dictionary with size and className. */}}
{{- define "stitchgraph.claimSpec" -}}
accessModes: [ReadWriteOnce]
resources:
  requests:
    storage: {{ quote .size }}
{{- with .className }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}

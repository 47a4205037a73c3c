{{- /* This is no post-install hook, because "helm install --wait" runs those only once the servers are ready. */}}
{{- if and .Values.bootstrap .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-bootstrap
  namespace: {{ .Release.Namespace }}
  labels: {{- include "stitchgraph.labels" . | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- include "stitchgraph.labels" . | nindent 8 }}
    spec:
      {{- include "stitchgraph.podSettings" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: bootstrap
          {{- include "stitchgraph.containerSettings" . | nindent 10 }}
          args:
            - cluster
            - bootstrap
            - --url=$(SERVER_URL)
            - --ca-file=/etc/stitchgraph/ca.pem
            - --token-file=/etc/stitchgraph/admin.token
          env:
            - name: SERVER_URL
              valueFrom:
                secretKeyRef: { name: {{ .Release.Name }}-admin, key: url }
          resources:
            requests: { cpu: 100m, memory: 256Mi }
            limits: { memory: 512Mi }
          volumeMounts:
            - { name: admin, mountPath: /etc/stitchgraph, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: admin
          secret: { secretName: {{ .Release.Name }}-admin, defaultMode: 288 } # 0440
        - name: tmp
          emptyDir: {}
{{- end }}

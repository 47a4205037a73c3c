apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace }}
  labels: {{- include "stitchgraph.serverLabels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-peers
  replicas: {{ .Values.replicas }}
  # No server is ready without its peers, so OrderedReady would never start the second pod.
  podManagementPolicy: Parallel
  updateStrategy: { type: RollingUpdate }
  minReadySeconds: {{ .Values.minReadySeconds }}
  selector:
    matchLabels: {{- include "stitchgraph.serverLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "stitchgraph.serverLabels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "stitchgraph.podSettings" . | nindent 6 }}
      terminationGracePeriodSeconds: {{ add .Values.restartableTimeoutSeconds 30 }}
      affinity:
        podAntiAffinity:
          # The placement takes each pod for a machine of its own.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "stitchgraph.serverLabels" . | nindent 18 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" .Values.requireZoneSpread }}
          labelSelector:
            matchLabels: {{- include "stitchgraph.serverLabels" . | nindent 14 }}
      containers:
        - name: server
          {{- include "stitchgraph.containerSettings" . | nindent 10 }}
          args: [server, "--config=/etc/stitchgraph/$(POD_NAME).json"]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: STITCHGRAPH_SERVER_JAVA_OPTS
              # drainMillis keeps the port open until the Service has stopped sending requests to the pod.
              value: {{ printf "-Dstitchgraph.restartableTimeoutMillis=%d -Dstitchgraph.drainMillis=5000 %s" (mul .Values.restartableTimeoutSeconds 1000) .Values.javaOptions | trim | quote }}
          ports:
            - { name: https, containerPort: 7400 }
            - { name: peer, containerPort: 7401 }
          # The port opens after the recovery of the log and the warm-up.
          startupProbe:
            httpGet: { path: /health/live, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /health/live, port: https, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /health/ready, port: https, scheme: HTTPS }
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 2
          resources: {{- toYaml .Values.resources | nindent 12 }}
          volumeMounts:
            - { name: config, mountPath: /etc/stitchgraph, readOnly: true }
            - { name: data, mountPath: /var/lib/stitchgraph }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: config
          secret: { secretName: {{ .Release.Name }}-servers, defaultMode: 288 } # 0440
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec: {{- include "stitchgraph.claimSpec" .Values.storage | nindent 8 }}

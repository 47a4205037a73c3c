# docs/kubernetes.md explains these values, and the Secrets that the chart expects.

# The image that you have built from deploy/Dockerfile, such as registry.example.com/stitchgraph:RELEASE. Required.
image: ""
imagePullSecrets: []

# The number of servers in the Secret. Add or remove a server in the cluster before you change it.
replicas: 3

# Whether "helm install" runs the Job that creates the cluster. An upgrade never does.
bootstrap: true

storage:
  size: 100Gi
  # Empty for the default class.
  className: ""
  # One class for each zone, if there are more servers than zones. Pod i gets class i modulo their number.
  zonalClassNames: []

# Whether a pod waits rather than make the zones uneven. Set it to false if the nodes have no zone label.
requireZoneSpread: true

# A server divides its memory limit between its heap and its component indexes. A CPU limit would throttle checks.
resources:
  requests:
    cpu: "4"
    memory: 8Gi
  limits:
    memory: 8Gi

# Added to STITCHGRAPH_SERVER_JAVA_OPTS.
javaOptions: ""

# How long a pod that is being deleted keeps serving while /health/restartable fails.
restartableTimeoutSeconds: 60

# How long a new pod must be ready before a rolling update deletes the next one.
minReadySeconds: 15

service:
  type: ClusterIP
  annotations: {}

podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""

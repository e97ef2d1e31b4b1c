# One peer on each node, any of which may be taken away. docs/cluster.md has the steps.
# The image has evoring on its PATH, and the problem's module and data in /project.
apiVersion: v1
kind: Service
metadata:
  name: evoring
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: evoring}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: evoring
spec:
  serviceName: evoring
  podManagementPolicy: Parallel
  replicas: 40
  selector:
    matchLabels: {app: evoring}
  template:
    metadata:
      labels: {app: evoring}
    spec:
      # From SIGTERM to SIGKILL. It is 10 s more than --grace-s. A spot node's own notice may be shorter.
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:  # each pod counts as a host, so two copies must not share a node
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: evoring}
      containers:
        - name: peer
          image: your-registry/your-search:1
          # No shell in between, or SIGTERM would not reach the launcher.
          command: [evoring, launch, /project/run.toml]
          args:
            - --dir=/data
            - --host=$(POD_IP)
            - --join=evoring-0.evoring:7000
            - --join=evoring-1.evoring:7000
            - --join=evoring-2.evoring:7000
            - --leave-on-exit
            - --grace-s=20
            - --patience-s=inf
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          resources:
            limits: {cpu: 8, memory: 8Gi}  # an evaluator for each core
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: run, mountPath: /project/run.toml, subPath: run.toml}
      volumes:
        - name: data
          emptyDir: {}
        - name: run
          secret: {secretName: evoring-run}

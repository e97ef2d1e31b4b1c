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
  # A rolling update would delete each pod's disk before the last one's successor had joined, and so lose the run.
  updateStrategy: {type: OnDelete}
  replicas: 40
  selector:
    matchLabels: {app: evoring}
  template:
    metadata:
      labels: {app: evoring}
    spec:
      # From SIGTERM to SIGKILL. GKE cuts it to 15 s on a spot node, which is what --grace-s is set for.
      terminationGracePeriodSeconds: 30
      shareProcessNamespace: true  # the launcher is then not process 1, which would have to reap orphans
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway  # so that other zones can replace a lost one
          labelSelector:
            matchLabels: {app: evoring}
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
            - --join=evoring:7000  # any pod, so that newcomers get in when the next three are gone
            - --join=evoring-0.evoring:7000
            - --join=evoring-1.evoring:7000
            - --join=evoring-2.evoring:7000
            - --leave-on-exit
            - --grace-s=14
            - --patience-s=inf
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - name: EVORING_ZONE  # Kubernetes copies this label from the node, by default since 1.35
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          resources:
            limits: {cpu: 7, memory: 8Gi}  # an evaluator for each core; a node of 8 keeps part of one for itself
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: run, mountPath: /project/run.toml, subPath: run.toml}
      volumes:
        - name: data
          emptyDir: {}
        - name: run
          secret: {secretName: evoring-run}

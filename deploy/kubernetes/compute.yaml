# Compute hosts run users' code, and get no access to object storage. They may lose their files.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: compute}
spec:
  serviceName: silt-nodes
  replicas: 2
  podManagementPolicy: Parallel
  selector: {matchLabels: &labels {app: silt, role: compute}}
  template:
    metadata: {labels: *labels}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - {topologyKey: kubernetes.io/hostname, maxSkew: 1, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: *labels}}
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: *labels}}
      containers:
        - name: compute
          image: silt
          args: [silt, serve, compute, --name, $(POD), --advertise, $(POD).silt-nodes]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          envFrom:
            - configMapRef: {name: silt}
          ports:
            - {name: monitor, containerPort: 7490}
          readinessProbe: {httpGet: {path: /health, port: monitor, scheme: HTTPS}, periodSeconds: 2}
          resources: {requests: {memory: 1Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/silt}
            - {name: secrets, mountPath: /etc/silt, readOnly: true}
      volumes:
        - {name: secrets, secret: {secretName: silt-compute}}
        - {name: data, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: compute}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: silt, role: compute}}

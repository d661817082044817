# Acceptors hold the WAL that is not uploaded yet. Their volumes must honour fsync.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: acceptor}
spec:
  serviceName: silt-nodes
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: &labels {app: silt, role: acceptor}}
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
        - name: acceptor
          image: silt
          args: [silt, serve, acceptor, --name, $(POD), --advertise, $(POD).silt-nodes]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          envFrom:
            - configMapRef: {name: silt}
            - secretRef: {name: silt-object-store}
          ports:
            - {name: monitor, containerPort: 7490}
          readinessProbe: {httpGet: {path: /health, port: monitor, scheme: HTTPS}, periodSeconds: 2}
          resources: {requests: {memory: 256Mi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/silt}
            - {name: secrets, mountPath: /etc/silt, readOnly: true}
      volumes:
        - {name: secrets, secret: {secretName: silt-acceptor}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: acceptor}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: silt, role: acceptor}}

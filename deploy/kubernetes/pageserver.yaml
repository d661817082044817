# The volumes of page servers hold only caches.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: pageserver}
spec:
  serviceName: silt-nodes
  replicas: 2
  podManagementPolicy: Parallel
  selector: {matchLabels: &labels {app: silt, role: pageserver}}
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
        - name: pageserver
          image: silt
          args: [silt, serve, pageserver, --name, $(POD), --advertise, $(POD).silt-nodes]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          envFrom:
            - configMapRef: {name: silt}
            - secretRef: {name: silt-object-store}
          ports:
            - {name: monitor, containerPort: 7490}
          readinessProbe: {httpGet: {path: /health, port: monitor, scheme: HTTPS}, periodSeconds: 2}
          resources: {requests: {memory: 1Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/silt}
            - {name: secrets, mountPath: /etc/silt, readOnly: true}
      volumes:
        - {name: secrets, secret: {secretName: silt-pageserver}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: pageserver}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: silt, role: pageserver}}

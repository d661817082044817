# The catalog. Its data must not be lost: see docs/runbook.md for backups.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: etcd}
spec:
  serviceName: silt-nodes
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: &labels {app: silt, role: etcd}}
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
        - name: etcd
          image: silt
          args:
            - etcd
            - --name=$(POD)
            - --advertise-client-urls=https://$(POD).silt-nodes:2379
            - --initial-advertise-peer-urls=https://$(POD).silt-nodes:2380
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          envFrom:
            - configMapRef: {name: silt-etcd}
          ports:
            - {name: monitor, containerPort: 2381}
          readinessProbe: {httpGet: {path: /health, port: monitor}, periodSeconds: 2}
          resources: {requests: {memory: 256Mi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/silt}
            - {name: secrets, mountPath: /etc/silt, readOnly: true}
      volumes:
        - {name: secrets, secret: {secretName: silt-etcd}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: etcd}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: silt, role: etcd}}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: silt-etcd}
data:
  ETCD_DATA_DIR: /var/lib/silt/etcd
  ETCD_INITIAL_CLUSTER: etcd-0=https://etcd-0.silt-nodes:2380,etcd-1=https://etcd-1.silt-nodes:2380,etcd-2=https://etcd-2.silt-nodes:2380
  ETCD_LISTEN_METRICS_URLS: http://0.0.0.0:2381
  ETCD_LISTEN_CLIENT_URLS: https://0.0.0.0:2379
  ETCD_LISTEN_PEER_URLS: https://0.0.0.0:2380
  ETCD_CLIENT_CERT_AUTH: "true"
  ETCD_TRUSTED_CA_FILE: /etc/silt/ca.pem
  ETCD_CERT_FILE: /etc/silt/member.pem
  ETCD_KEY_FILE: /etc/silt/member-key.pem
  ETCD_PEER_CLIENT_CERT_AUTH: "true"
  ETCD_PEER_TRUSTED_CA_FILE: /etc/silt/ca.pem
  ETCD_PEER_CERT_FILE: /etc/silt/member.pem
  ETCD_PEER_KEY_FILE: /etc/silt/member-key.pem
  # A peer's certificate is checked, but not against the reverse DNS of its changing address.
  ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION: "true"
  # Without compaction etcd fills up, and refuses all writes.
  ETCD_AUTO_COMPACTION_MODE: periodic
  ETCD_AUTO_COMPACTION_RETENTION: 5m
  ETCD_QUOTA_BACKEND_BYTES: "8589934592"
  ETCD_EXPERIMENTAL_INITIAL_CORRUPT_CHECK: "true"

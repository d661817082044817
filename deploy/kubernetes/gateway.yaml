# Any gateway opens any branch.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: gateway}
spec:
  serviceName: silt-nodes
  replicas: 2
  podManagementPolicy: Parallel
  selector: {matchLabels: &labels {app: silt, role: gateway}}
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
        - name: gateway
          image: silt
          args: [silt, serve, gateway, --name, $(POD), --advertise, $(POD).silt-nodes]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          envFrom:
            - configMapRef: {name: silt}
          ports:
            - {name: monitor, containerPort: 7490}
            - {name: postgres, containerPort: 5432}
          readinessProbe: {httpGet: {path: /health, port: monitor, scheme: HTTPS}, periodSeconds: 2}
          resources: {requests: {memory: 256Mi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/silt}
            - {name: secrets, mountPath: /etc/silt, readOnly: true}
      volumes:
        - {name: secrets, secret: {secretName: silt-gateway}}
        - {name: data, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: silt, role: gateway}}
---
apiVersion: v1
kind: Service
metadata: {name: silt-postgres}
spec:
  selector: {app: silt, role: gateway}
  ports:
    - {name: postgres, port: 5432}

# Gives each pod a lasting name, such as acceptor-0.silt-nodes, also before it is ready.
apiVersion: v1
kind: Service
metadata: {name: silt-nodes}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: silt}
---
# Every node's options: see `silt serve ROLE --help`.
apiVersion: v1
kind: ConfigMap
metadata: {name: silt}
data:
  # The host and port in branches' URLs. It must be among the hosts of the secrets.
  SILT_GATEWAY_ADDRESS: silt-postgres.silt:5432
  SILT_CONTROLLERS: controller-0.silt-nodes:7400,controller-1.silt-nodes:7400
  SILT_ETCD: https://etcd-0.silt-nodes:2379,https://etcd-1.silt-nodes:2379,https://etcd-2.silt-nodes:2379
  SILT_ETCD_TLS_DIR: /etc/silt
  SILT_LISTEN: 0.0.0.0:7400
  SILT_MONITOR_LISTEN: 0.0.0.0:7490
  SILT_NODE_DIR: /var/lib/silt/node
  SILT_SECRETS: /etc/silt

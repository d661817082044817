# A cluster with each node in a container of its own: docs/containers.md.
name: silt

x-container: &container
  image: ${SILT_IMAGE:-silt}
  restart: unless-stopped
  cap_drop: [ALL]
  security_opt: [no-new-privileges]
  depends_on: [secrets]
  healthcheck: {disable: true} # the image's check is for `silt up`

x-settings: &settings
  SILT_CONTROLLERS: controller-1:7400,controller-2:7400
  SILT_LISTEN: 0.0.0.0:7400
  SILT_MONITOR_LISTEN: 0.0.0.0:7490
  SILT_NODE_DIR: /var/lib/silt
  SILT_SECRETS: /etc/silt
  # For S3, put s3://bucket/prefix here, and the AWS_* variables on all but the compute host and the gateway.
  SILT_OBJECT_STORE: /srv/objects

x-controller-settings: &controller-settings
  <<: *settings
  SILT_ETCD: https://etcd-1:2379,https://etcd-2:2379,https://etcd-3:2379
  SILT_ETCD_TLS_DIR: /etc/silt
  SILT_GATEWAY_ADDRESS: ${SILT_HOST:-localhost}:5432

x-etcd-settings: &etcd-settings
  ETCD_DATA_DIR: /var/lib/silt/etcd
  ETCD_INITIAL_CLUSTER: etcd-1=https://etcd-1:2380,etcd-2=https://etcd-2:2380,etcd-3=https://etcd-3:2380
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

services:
  # Makes the secrets once, and gives each role a volume with only its own. Nodes restart until they have them.
  secrets:
    image: ${SILT_IMAGE:-silt}
    cap_drop: [ALL]
    healthcheck: {disable: true}
    command: [/usr/share/silt/make-secrets.sh, /etc/silt, "localhost,${SILT_HOST:-localhost}", etcd-1, etcd-2, etcd-3]
    volumes:
      - secrets:/etc/silt
      - etcd-secrets:/etc/silt/etcd
      - controller-secrets:/etc/silt/controller
      - acceptor-secrets:/etc/silt/acceptor
      - pageserver-secrets:/etc/silt/pageserver
      - compute-secrets:/etc/silt/compute
      - gateway-secrets:/etc/silt/gateway

  etcd-1:
    <<: *container
    command: etcd --name etcd-1 --advertise-client-urls https://etcd-1:2379 --initial-advertise-peer-urls https://etcd-1:2380
    environment: *etcd-settings
    volumes: ["etcd-secrets:/etc/silt:ro", "etcd-1:/var/lib/silt"]
  etcd-2:
    <<: *container
    command: etcd --name etcd-2 --advertise-client-urls https://etcd-2:2379 --initial-advertise-peer-urls https://etcd-2:2380
    environment: *etcd-settings
    volumes: ["etcd-secrets:/etc/silt:ro", "etcd-2:/var/lib/silt"]
  etcd-3:
    <<: *container
    command: etcd --name etcd-3 --advertise-client-urls https://etcd-3:2379 --initial-advertise-peer-urls https://etcd-3:2380
    environment: *etcd-settings
    volumes: ["etcd-secrets:/etc/silt:ro", "etcd-3:/var/lib/silt"]

  controller-1:
    <<: *container
    command: silt serve controller --name controller-1 --advertise controller-1
    environment: *controller-settings
    volumes: ["controller-secrets:/etc/silt:ro", "controller-1:/var/lib/silt", "objects:/srv/objects"]
    ports: ["7480:7480"]
  controller-2:
    <<: *container
    command: silt serve controller --name controller-2 --advertise controller-2
    environment: *controller-settings
    volumes: ["controller-secrets:/etc/silt:ro", "controller-2:/var/lib/silt", "objects:/srv/objects"]
    ports: ["7481:7480"]

  acceptor-1:
    <<: *container
    command: silt serve acceptor --name acceptor-1 --advertise acceptor-1
    environment: *settings
    volumes: ["acceptor-secrets:/etc/silt:ro", "acceptor-1:/var/lib/silt", "objects:/srv/objects"]
  acceptor-2:
    <<: *container
    command: silt serve acceptor --name acceptor-2 --advertise acceptor-2
    environment: *settings
    volumes: ["acceptor-secrets:/etc/silt:ro", "acceptor-2:/var/lib/silt", "objects:/srv/objects"]
  acceptor-3:
    <<: *container
    command: silt serve acceptor --name acceptor-3 --advertise acceptor-3
    environment: *settings
    volumes: ["acceptor-secrets:/etc/silt:ro", "acceptor-3:/var/lib/silt", "objects:/srv/objects"]

  pageserver-1:
    <<: *container
    command: silt serve pageserver --name pageserver-1 --advertise pageserver-1
    environment: *settings
    volumes: ["pageserver-secrets:/etc/silt:ro", "pageserver-1:/var/lib/silt", "objects:/srv/objects"]
  pageserver-2:
    <<: *container
    command: silt serve pageserver --name pageserver-2 --advertise pageserver-2
    environment: *settings
    volumes: ["pageserver-secrets:/etc/silt:ro", "pageserver-2:/var/lib/silt", "objects:/srv/objects"]

  compute-1:
    <<: *container
    command: silt serve compute --name compute-1 --advertise compute-1
    environment: *settings
    volumes: ["compute-secrets:/etc/silt:ro", "compute-1:/var/lib/silt"]

  gateway-1:
    <<: *container
    command: silt serve gateway --name gateway-1 --advertise gateway-1
    environment: *settings
    volumes: ["gateway-secrets:/etc/silt:ro", "gateway-1:/var/lib/silt"]
    ports: ["5432:5432"]

volumes:
  objects:
  secrets:
  etcd-secrets:
  controller-secrets:
  acceptor-secrets:
  pageserver-secrets:
  compute-secrets:
  gateway-secrets:
  etcd-1:
  etcd-2:
  etcd-3:
  controller-1:
  controller-2:
  acceptor-1:
  acceptor-2:
  acceptor-3:
  pageserver-1:
  pageserver-2:
  compute-1:
  gateway-1:

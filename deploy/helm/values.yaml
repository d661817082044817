# docs/install.md says how to use this chart, and how far it has been checked.

# Required: where you have pushed the image of deploy/Containerfile, with its tag.
image: ""
imagePullSecrets: []
# Required, such as s3://silt/production.
objectStore: ""
# Required: the client URL of every member of etcd.
etcd: []
# Required: the host:port by which users reach the gateways' service.
gatewayAddress: ""
# Required: three or more values of the nodes' label topology.kubernetes.io/zone. Each gets acceptors,
# which are named by its place in this list, so only ever append to it.
zones: []

# The names of Secrets that you have made.
secrets:
  # ROLE.toml for each role. A pod mounts only its own.
  roles: silt-roles
  # ca.pem, client.pem and client-key.pem.
  etcd: silt-etcd
  # The AWS_* variables.
  objectStore: silt-object-store

# Of the services for users: the API and the gateways.
serviceType: ClusterIP

# With "together", each compute host's machine also gets a page server, so that forks' page reads
# cross no network. That puts object storage's credentials on machines that run tenants' code.
# Page servers then take `replicas`, `nodeSelector` and `tolerations` from the role `compute`.
layout: separate

# In each role, `env` takes the variables that `silt serve ROLE --help` lists. A role also takes
# `resources`, `nodeSelector` and `tolerations`, and one with a disk `storageClass`.
roles:
  controller:
    replicas: 3
    env: {}
  acceptor:
    # In each zone.
    replicas: 1
    disk: 10Gi
    env: {}
  pageserver:
    replicas: 2
    disk: 100Gi
    env: {}
  compute:
    replicas: 2
    disk: 100Gi
    env: {}
  gateway:
    replicas: 2
    env: {}

# This chart has never been installed in a real Kubernetes cluster. docs/install.md says how to use it,
# and how far it has been checked.

# Required: where you have pushed the image of deploy/Containerfile, with its tag.
image: ""
imagePullSecrets: []
# Required, such as s3://silt/production.
objectStore: ""
# Required: the client URL of every member of etcd.
etcd: []
# Required: the host:port by which users reach the gateways' service.
gatewayAddress: ""
# Required: three or more values of the nodes' label topology.kubernetes.io/zone. Each gets acceptors
# and page servers, which are named by its place in this list, so only ever append to it.
zones: []

# The names of Secrets that you have made.
secrets:
  # ROLE.toml for each role. A pod mounts only its own.
  roles: silt-roles
  # ca.pem, client.pem and client-key.pem.
  etcd: silt-etcd
  # The AWS_* variables. Leave it empty if service accounts give the credentials.
  objectStore: silt-object-store

# Of the services for users: the API and the gateways.
serviceType: ClusterIP

# With "together", each compute host's machine also gets a page server, so that forks' page reads
# cross no network. That puts object storage's credentials on machines that run tenants' code.
# Page servers then take `replicas`, `nodeSelector` and `tolerations` from the role `compute`.
layout: separate

# In each role, `env` takes the variables that `silt serve ROLE --help` lists. A role also takes
# `nodeSelector` and `tolerations`, and one with a disk `storageClass`. Each role has a service account
# of its own, with the role's `serviceAccountAnnotations`. Give a cloud identity for the bucket only
# to controllers, acceptors and page servers.
roles:
  controller:
    replicas: 3
    resources: {requests: {cpu: 1, memory: 1Gi}}
    env: {}
  acceptor:
    # In each zone.
    replicas: 1
    disk: 10Gi
    resources: {requests: {cpu: 1, memory: 1Gi}}
    env: {}
  pageserver:
    # In each zone.
    replicas: 1
    disk: 100Gi
    resources: {requests: {cpu: 2, memory: 4Gi}}
    env: {}
  compute:
    # In each zone.
    replicas: 1
    disk: 100Gi
    resources: {requests: {cpu: 4, memory: 16Gi}}
    # When the kernel kills one process for lack of memory, Kubernetes has it kill the whole container:
    # here the host, with every compute. With `limited`, the host gets the capabilities to switch that
    # off, and to give each compute a memory limit and namespaces of its own. `all` makes the container
    # privileged, for nodes that refuse those steps, as under SELinux. Choose `none` only if the kubelet
    # has `singleProcessOOMKill: true`.
    privileges: limited
    env: {}
  gateway:
    replicas: 2
    resources: {requests: {cpu: 1, memory: 512Mi}}
    env: {}

# kubectl apply -k deploy/kubernetes, after making the secrets: docs/containers.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: silt
resources: [common.yaml, etcd.yaml, controller.yaml, acceptor.yaml, pageserver.yaml, compute.yaml, gateway.yaml]
images:
  - {name: silt, newName: registry.example.com/silt, newTag: 0.1.0}

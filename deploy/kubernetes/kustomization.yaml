# Tested: against Kubernetes' schemas, and by running each container's arguments and
# variables as a process. Never on Kubernetes. See ../README.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tarn
images:
  - {name: tarn, newName: registry.example.com/tarn, newTag: CHANGE-ME}
resources: [cluster.yaml, catalog.yaml, broker.yaml, compactor.yaml]

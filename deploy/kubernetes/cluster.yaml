# What all nodes share. The Secrets tarn-tls and tarn-secrets are yours to make: see ../README.md.
apiVersion: v1
kind: ConfigMap
metadata: {name: tarn}
data:
  TARN_S3_BUCKET: CHANGE-ME
  TARN_S3_REGION: us-east-1
  # A role that can read the bucket. Without it, ACLs do not bind query engines: see docs/operate/object-store.md.
  TARN_ENGINE_ROLE: arn:aws:iam::CHANGE-ME:role/tarn-reader
  TARN_CATALOG: catalog-0.catalog.tarn.svc:2379,catalog-1.catalog.tarn.svc:2379,catalog-2.catalog.tarn.svc:2379
  TARN_MEMBERS: catalog-0=catalog-0.catalog.tarn.svc:2380,catalog-1=catalog-1.catalog.tarn.svc:2380,catalog-2=catalog-2.catalog.tarn.svc:2380
  TARN_TLS_CERT: /etc/tarn/tls/tls.crt
  TARN_TLS_KEY: /etc/tarn/tls/tls.key
  TARN_TLS_CA: /etc/tarn/tls/ca.crt
  TARN_LOG_FORMAT: json
---
# Brokers and compactors run as this. Give it the role of docs/operate/object-store.md.
apiVersion: v1
kind: ServiceAccount
metadata: {name: tarn}
automountServiceAccountToken: false
---
# Only nodes reach the catalog. Its admin port, which wants a token, is open for Prometheus.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: catalog}
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: catalog}
  policyTypes: [Ingress]
  ingress:
    - from: [{podSelector: {matchLabels: {app.kubernetes.io/name: tarn}}}]
    - ports: [{port: admin}]

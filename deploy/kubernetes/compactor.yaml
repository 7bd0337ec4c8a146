# Compactors have no disk. They are a StatefulSet because their names decide their shares of the work.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: compactor}
spec:
  replicas: 2
  serviceName: compactor
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: compactor}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: compactor}
    spec:
      serviceAccountName: tarn
      enableServiceLinks: false # they could pass for Tarn's own variables
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: compactor}
      containers:
        - name: tarn
          image: tarn
          args:
            - compactor
            - --name=$(POD)
            - --admin=:9643
            - --memory-mib=2816
          envFrom: [{configMapRef: {name: tarn}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TARN_ADMIN_TOKEN, valueFrom: {secretKeyRef: {name: tarn-secrets, key: admin-token}}}
            - {name: TARN_METRICS_TOKEN, valueFrom: {secretKeyRef: {name: tarn-secrets, key: metrics-token}}}
          ports:
            - {name: admin, containerPort: 9643}
          readinessProbe: {httpGet: {path: /readyz, port: admin, scheme: HTTPS}, periodSeconds: 5, timeoutSeconds: 3}
          livenessProbe: {httpGet: {path: /healthz, port: admin, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          resources:
            requests: {cpu: "2", memory: 3328Mi}
            limits: {memory: 3328Mi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/tarn/tls, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: tarn-tls, defaultMode: 0440}}
---
apiVersion: v1
kind: Service
metadata: {name: compactor}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: compactor}
  ports: [{name: admin, port: 9643}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: compactor}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: compactor}

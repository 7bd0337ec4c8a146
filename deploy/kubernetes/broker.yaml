# Brokers have no disk. They are a StatefulSet because clients need an id and an address for each.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: broker}
spec:
  replicas: 3
  serviceName: broker
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: broker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: broker}
    spec:
      serviceAccountName: tarn
      terminationGracePeriodSeconds: 150 # a stopping broker first lets a KafkaJS rewind finish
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
            matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: broker}
      containers:
        - name: tarn
          image: tarn
          args:
            - broker
            - --id=$(INDEX)
            - --listen=:9092
            - --advertise=$(POD).broker.tarn.svc:9092
            - --http=:8181
            - --admin=:9641
            - --memory-mib=2560
          envFrom: [{configMapRef: {name: tarn}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: TARN_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Kubernetes copies this label from the node since 1.35. Before that it is empty, which means no zones.
            - {name: TARN_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: TARN_ADMIN_PASSWORD, valueFrom: {secretKeyRef: {name: tarn-secrets, key: admin-password}}}
            - {name: TARN_ADMIN_TOKEN, valueFrom: {secretKeyRef: {name: tarn-secrets, key: admin-token}}}
            - {name: TARN_METRICS_TOKEN, valueFrom: {secretKeyRef: {name: tarn-secrets, key: metrics-token}}}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: http, containerPort: 8181}
            - {name: admin, containerPort: 9641}
          readinessProbe: {httpGet: {path: /readyz, port: admin, scheme: HTTPS}, periodSeconds: 5, timeoutSeconds: 3}
          livenessProbe: {httpGet: {path: /healthz, port: admin, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          resources:
            requests: {cpu: "2", memory: 3Gi}
            limits: {memory: 3Gi}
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
metadata: {name: broker}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # clients are sent to a broker before its probe has seen it ready
  selector: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: broker}
  ports: [{name: admin, port: 9641}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: broker}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: broker}
---
# Where clients bootstrap, and where the Iceberg catalog, the registry and the console are.
apiVersion: v1
kind: Service
metadata: {name: tarn}
spec:
  selector: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: broker}
  ports:
    - {name: kafka, port: 9092}
    - {name: https, port: 8181}

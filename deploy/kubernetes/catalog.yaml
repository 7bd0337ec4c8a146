# The only nodes with disks. They start side by side, because each may be waiting for the others.
# Their number is fixed when the catalog is founded.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: catalog}
spec:
  replicas: 3
  serviceName: catalog
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: catalog}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: catalog}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # they could pass for Tarn's own variables
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: catalog}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: catalog}
      containers:
        - name: tarn
          image: tarn
          args:
            - catalog
            - --name=$(POD)
            - --dir=/var/lib/tarn/catalog
            - --listen=:2379
            - --peer-listen=:2380
            - --admin=:9642
          envFrom: [{configMapRef: {name: tarn}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TARN_ADMIN_TOKEN, valueFrom: {secretKeyRef: {name: tarn-secrets, key: admin-token}}}
            - {name: TARN_METRICS_TOKEN, valueFrom: {secretKeyRef: {name: tarn-secrets, key: metrics-token}}}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: admin, containerPort: 9642}
          readinessProbe: {httpGet: {path: /readyz, port: admin, scheme: HTTPS}, periodSeconds: 5, timeoutSeconds: 3}
          livenessProbe: {httpGet: {path: /healthz, port: admin, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          resources:
            requests: {cpu: "2", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/tarn/tls, readOnly: true}
            - {name: data, mountPath: /var/lib/tarn}
      volumes:
        - {name: tls, secret: {secretName: tarn-tls, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 32Gi}} # a recovery needs room for the 8 GiB database twice
---
apiVersion: v1
kind: Service
metadata: {name: catalog}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # a member needs the others before any is ready
  selector: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: catalog}
  ports: [{name: admin, port: 9642}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: catalog}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tarn, app.kubernetes.io/component: catalog}

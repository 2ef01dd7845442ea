# Three nodes with TLS. docs/containers.md has the steps, and the reasons for these settings.
apiVersion: v1
kind: Service
metadata:
  name: rootdiff
spec:
  clusterIP: None
  # Nodes must reach each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: rootdiff}
  ports:
    - {name: grpc, port: 7400}
    - {name: https, port: 7401}
---
# Ready nodes only, for HTTP and plain gRPC clients.
apiVersion: v1
kind: Service
metadata:
  name: rootdiff-api
spec:
  selector: {app: rootdiff}
  ports:
    - {name: grpc, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: rootdiff
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: rootdiff}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: rootdiff
spec:
  serviceName: rootdiff
  replicas: 3
  # No node is ready without a quorum, so all must start together.
  podManagementPolicy: Parallel
  # With that policy, a rolling update would stop a pod while another is down. docs/containers.md has the procedure.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 60
  selector:
    matchLabels: {app: rootdiff}
  template:
    metadata:
      labels: {app: rootdiff}
    spec:
      # Service links would set variables such as ROOTDIFF_API_PORT, and every ROOTDIFF_ variable can be a flag.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: rootdiff}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: rootdiff}
      containers:
        - name: rootdiff
          image: rootdiff:local
          args:
            - serve
            - --data-dir=/data/node
            - --marker-dir=/marker
            - --listen=:7400
            - --http-listen=:7401
            - --advertise=$(POD_NAME).rootdiff.$(POD_NAMESPACE).svc:7400
            - --join=rootdiff-0.rootdiff.$(POD_NAMESPACE).svc:7400
            - --join=rootdiff-1.rootdiff.$(POD_NAMESPACE).svc:7400
            - --join=rootdiff-2.rootdiff.$(POD_NAMESPACE).svc:7400
            - --zone=$(POD_ZONE)
            - --cacert=/certs/ca.crt
            - --cert=/certs/node.crt
            - --key=/certs/node.key
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7401}
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: 4, memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: marker, mountPath: /marker}
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        # The marker must end with the pod. Never use a hostPath or a persistent volume for it.
        # A new pod beside a dead one needs "rootdiff node confirm-disk NODE --marker-deleted", once its predecessor is gone.
        - name: marker
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: certs
          secret: {secretName: rootdiff-certs, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 500Gi}

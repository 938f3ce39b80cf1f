# Seven cores, core-0 to core-6. docs/containers.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: cores
spec:
  clusterIP: None
  publishNotReadyAddresses: true # a core gets ready only by reaching the others
  selector: {app.kubernetes.io/name: tidewater-core}
  ports: [{name: tidewater, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cores
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater-core}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: core
spec:
  replicas: 7
  serviceName: cores
  podManagementPolicy: Parallel # no core is ready alone
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater-core}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidewater-core}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity: # or one machine's loss takes several disks
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tidewater-core}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway # DoNotSchedule would take no machine that lacks the label
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidewater-core}
      containers:
        - name: core
          image: tidewater
          args:
            - core
            - --credentials=/etc/tidewater/node.pem
            - --data-dir=/var/lib/tidewater/log
            # Anyone may write to an emptyDir, so the core makes a private folder in it.
            - --mark-dir=/run/tidewater/marks
            - --cores=core-0.cores:7400,core-1.cores:7400,core-2.cores:7400,core-3.cores:7400,core-4.cores:7400,core-5.cores:7400,core-6.cores:7400
            - --listen=:7400
            - --health-listen=:7401
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: tidewater, containerPort: 7400}
            - {name: health, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: health}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: health}
            timeoutSeconds: 10
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/tidewater/node.pem, subPathExpr: $(POD).pem, readOnly: true}
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: run, mountPath: /run/tidewater}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: credentials
          secret:
            secretName: cores
            defaultMode: 288 # 0440, since a core refuses the default of 0644
        - name: run
          emptyDir: {medium: Memory}
        - name: tmp # for the pages of stalled readers
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}

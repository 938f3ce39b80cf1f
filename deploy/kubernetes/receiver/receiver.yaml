# One receiver, which applications reach at receiver:7400. docs/containers.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: receiver
spec:
  selector: {app.kubernetes.io/name: tidewater-receiver}
  publishNotReadyAddresses: true # one that is cut off still serves what it has, and says so
  ports: [{name: tidewater, port: 7400}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: receiver
spec:
  # Two processes must not use one receiver's credentials.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater-receiver}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidewater-receiver}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: receiver
          image: tidewater
          args:
            - receiver
            - --credentials=/etc/tidewater/node.pem
            - --cores=core-0.cores:7400,core-1.cores:7400,core-2.cores:7400,core-3.cores:7400,core-4.cores:7400,core-5.cores:7400,core-6.cores:7400
            - --listen=:7400
            - --health-listen=:7401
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
            requests: {cpu: 500m, memory: 200Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/tidewater, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: credentials
          secret:
            secretName: receiver
            defaultMode: 288 # 0440
        - name: tmp # for the snapshots of --leases
          emptyDir: {}

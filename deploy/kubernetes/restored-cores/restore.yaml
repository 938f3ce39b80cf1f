apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: core
spec:
  template:
    spec:
      initContainers:
        - name: restore
          image: tidewater
          args:
            - restore
            - --credentials=/etc/tidewater/node.pem
            - --data-dir=/var/lib/tidewater/log
            - --from=/backup
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/tidewater/node.pem, subPathExpr: $(POD).pem, readOnly: true}
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: backup, mountPath: /backup, readOnly: true}
      volumes:
        - name: backup
          persistentVolumeClaim: {claimName: backup, readOnly: true}

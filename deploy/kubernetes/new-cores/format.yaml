apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: core
spec:
  template:
    spec:
      initContainers:
        - name: format
          image: tidewater
          args:
            - format
            - --credentials=/etc/tidewater/node.pem
            - --data-dir=/var/lib/tidewater/log
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/tidewater/node.pem, subPathExpr: $(POD).pem, readOnly: true}
            - {name: data, mountPath: /var/lib/tidewater}

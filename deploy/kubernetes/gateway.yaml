# A standby gateway, or the gateway of a member. Usage: docs/deployment.md.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: fedledger
spec:
  replicas: 1
  serviceName: fedledger
  # An update must also replace a pod that is not ready, as during an upgrade of the protocol.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app.kubernetes.io/name: fedledger
  template:
    metadata:
      labels:
        app.kubernetes.io/name: fedledger
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        # The default would make the keys readable by the group at each start.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      automountServiceAccountToken: false
      enableServiceLinks: false
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: fedledger}
        - name: backups
          persistentVolumeClaim: {claimName: fedledger-backups}
        - name: encryption
          secret: {secretName: fedledger-encryption, defaultMode: 0440}
      containers:
        - name: gateway
          image: fedledger
          args: [gateway, run, --directory=gateway, "--probe-address=:7481"]
          workingDir: /data
          env:
            - {name: FEDLEDGER_ENCRYPTION_KEY_FILE, value: /secrets/fedledger.key}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: backups, mountPath: /backups}
            - {name: encryption, mountPath: /secrets, readOnly: true}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          ports:
            - {name: ledger, containerPort: 7400}
            - {name: enrollment, containerPort: 7401}
            - {name: probes, containerPort: 7481}
          resources:
            # A CPU limit would delay the end of each round.
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          # /healthz answers within 5 s. The first start after an upgrade may convert the data.
          startupProbe:
            httpGet: {path: /healthz, port: probes}
            timeoutSeconds: 6
            failureThreshold: 180
          livenessProbe:
            httpGet: {path: /healthz, port: probes}
            timeoutSeconds: 6
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: probes}
            timeoutSeconds: 6

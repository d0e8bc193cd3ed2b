# A shell on the volume, for the commands that need a stopped process. Usage: docs/deployment.md.
apiVersion: v1
kind: Pod
metadata:
  name: fedledger-setup
spec:
  terminationGracePeriodSeconds: 1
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
    - name: setup
      image: fedledger-trainer
      command: [sleep, infinity]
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

# A shell on the volumes of a stopped node, for `cuvane operator init`, `vouch` and `recover`.
apiVersion: v1
kind: Pod
metadata:
  name: cuvane-maintenance
  labels: {app.kubernetes.io/name: cuvane, app.kubernetes.io/component: maintenance}
spec:
  terminationGracePeriodSeconds: 1
  automountServiceAccountToken: false
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  volumes:
    - {name: config, configMap: {name: cuvane}}
    - {name: tls, secret: {secretName: cuvane-tls, defaultMode: 0440}}
    - {name: data, persistentVolumeClaim: {claimName: cuvane-data}}
    - {name: anchor, persistentVolumeClaim: {claimName: cuvane-anchor}}
    - {name: keys, persistentVolumeClaim: {claimName: cuvane-keys}}
    - {name: backup, persistentVolumeClaim: {claimName: cuvane-backup}}
    - {name: tmp, emptyDir: {medium: Memory}}
  containers:
    - name: shell
      image: cuvane-maintenance
      command: [sleep, infinity]
      workingDir: /var/lib/cuvane/keys
      resources:
        requests: {cpu: "2", memory: 16Gi}
        limits: {cpu: "2", memory: 16Gi}
      securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
      volumeMounts:
        - {name: config, mountPath: /etc/cuvane, readOnly: true}
        - {name: tls, mountPath: /etc/cuvane-tls, readOnly: true}
        - {name: data, mountPath: /var/lib/cuvane/data}
        - {name: anchor, mountPath: /var/lib/cuvane/anchor}
        - {name: keys, mountPath: /var/lib/cuvane/keys}
        - {name: backup, mountPath: /mnt/backup}
        - {name: tmp, mountPath: /tmp}

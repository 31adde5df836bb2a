apiVersion: apps/v1
kind: StatefulSet
metadata: {name: cuvane}
spec:
  # A further node needs its own node_number and volumes, so copy the manifests instead of raising this.
  replicas: 1
  serviceName: cuvane-peer
  # The operators agree on who restarts when, so a new template waits for `kubectl delete pod`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: cuvane, app.kubernetes.io/component: node}
  template:
    metadata:
      labels: {app.kubernetes.io/name: cuvane, app.kubernetes.io/component: node}
    spec:
      terminationGracePeriodSeconds: 60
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
        - name: node
          image: cuvane-node
          ports: [{name: api, containerPort: 7400}, {name: peer, containerPort: 7401}, {name: metrics, containerPort: 7402}]
          # Equal requests and limits keep key shares out of swap. The node sizes its heap and its workers from the limits.
          resources:
            requests: {cpu: "8", memory: 16Gi}
            limits: {cpu: "8", memory: 16Gi}
          # There is no liveness probe: a node exits by itself after a disk error, and a restart cures no lack of peers.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /readyz}
            periodSeconds: 2
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: config, mountPath: /etc/cuvane, readOnly: true}
            - {name: tls, mountPath: /etc/cuvane-tls, readOnly: true}
            - {name: data, mountPath: /var/lib/cuvane/data}
            - {name: anchor, mountPath: /var/lib/cuvane/anchor}
            - {name: keys, mountPath: /var/lib/cuvane/keys}
        # Backups and key epochs need a running node, and the node's image lacks the tar that `kubectl cp` needs.
        - name: shell
          image: cuvane-maintenance
          command: [sh, -c, "trap exit TERM; sleep infinity & wait"]
          workingDir: /tmp
          resources:
            requests: {cpu: "1", memory: 4Gi}
            limits: {cpu: "1", memory: 4Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: config, mountPath: /etc/cuvane, readOnly: true}
            - {name: tls, mountPath: /etc/cuvane-tls, readOnly: true}
            - {name: data, mountPath: /var/lib/cuvane/data}
            - {name: anchor, mountPath: /var/lib/cuvane/anchor}
            - {name: keys, mountPath: /var/lib/cuvane/keys}
            - {name: backup, mountPath: /mnt/backup}
            - {name: tmp, mountPath: /tmp}
---
# This keeps `kubectl drain` from restarting the node while another operator restarts its own. It must also hold for an
# unready node, whose cause can be an outage of the others: a moved node then could not vote.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cuvane}
spec:
  maxUnavailable: 0
  selector:
    matchLabels: {app.kubernetes.io/name: cuvane, app.kubernetes.io/component: node}

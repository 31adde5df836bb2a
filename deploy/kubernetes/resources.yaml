# One node's volumes and services. ReadWriteOncePod keeps a second pod from running on the same data.
#
# To create the node, set the images, storage classes and addresses in this directory's files. Build the second image from
# deploy/Containerfile with `--target maintenance`. Then run:
#
#   kubectl create configmap cuvane --from-file node.toml --from-file manifest.json
#   kubectl create secret tls cuvane-tls --cert api.pem --key api.key
#   kubectl apply -f resources.yaml -f maintenance.yaml
#   kubectl wait --for condition=Ready pod/cuvane-maintenance
#   kubectl cp operator.key cuvane-maintenance:/var/lib/cuvane/keys/operator.key
#   kubectl exec cuvane-maintenance -- cuvane operator init --config /etc/cuvane/node.toml
#   (umask 077 && kubectl cp cuvane-maintenance:/var/lib/cuvane/keys/operator.key backup.key)
#   kubectl delete -f maintenance.yaml && kubectl apply -f node.yaml
---
# An SSD that honors fsync.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: cuvane-data}
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 500Gi}}
---
# Never snapshot, clone or restore this volume: the anchor reveals that another one was restored.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: cuvane-anchor}
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 1Gi}}
---
# The node writes its bans, its recoveries' approvals and the manifest chain beside the key file, so a Secret cannot hold it.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: cuvane-keys}
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 1Gi}}
---
# For `cuvane operator backup`. Choose storage that fails independently of cuvane-data.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: cuvane-backup}
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 1Ti}}
---
# Both load balancers must forward TCP unchanged.
# One stopped shard makes all five nodes unready, and the other shards and `cuvane status` must stay reachable then.
apiVersion: v1
kind: Service
metadata: {name: cuvane-api}
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: cuvane, app.kubernetes.io/component: node}
  ports: [{name: api, port: 7400}]
---
# A node needs its peers to become ready, and so does the ceremony in the maintenance pod.
apiVersion: v1
kind: Service
metadata: {name: cuvane-peer}
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: cuvane}
  ports: [{name: peer, port: 7401}]

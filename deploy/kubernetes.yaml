# See "Kubernetes" in docs/installing.md. Set the image, which needs only the ledgerline binary on its path.
apiVersion: v1
kind: Service
metadata: {name: ledgerline}
spec:
  clusterIP: None
  # Nodes must find each other before they are ready, and one that holds a rollout back still serves.
  publishNotReadyAddresses: true
  selector: {app: ledgerline}
  ports:
    - {name: native, port: 7100}
    - {name: http, port: 7101}
---
# With the readiness probe below, this also holds back the draining of hosts.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: ledgerline}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: ledgerline}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: db}
spec:
  serviceName: ledgerline
  replicas: 3
  # No node is ready alone, so all start together.
  podManagementPolicy: Parallel
  # Kubernetes would replace the next pod even if another had died meanwhile. After a change, run:
  #   ledgerline roll 'kubectl delete pod "$NODE"'
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: ledgerline}}
  template:
    metadata: {labels: {app: ledgerline}}
    spec:
      terminationGracePeriodSeconds: 60
      securityContext: {runAsUser: 7100, fsGroup: 7100, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: ledgerline}}}
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: ledgerline}}}
      initContainers:
        # The kubelet makes the host's directories for root alone.
        - name: own-run-dir
          image: busybox
          command: [chown, "7100", /run/ledgerline, /var/lib/ledgerline-notes]
          securityContext: {runAsUser: 0}
          volumeMounts: [{name: run, mountPath: /run/ledgerline}, {name: notes, mountPath: /var/lib/ledgerline-notes}]
      containers:
        - name: node
          image: ledgerline
          command: [ledgerline, node]
          args:
            - --name=$(POD)
            - --zone=$(ZONE)
            - --dir=/var/lib/ledgerline/node
            - --run-dir=/run/ledgerline
            - --certs=/etc/ledgerline/certs/$(POD)
            - --listen=:7100
            - --http=:7101
            - --advertise=$(POD).ledgerline:7100
            - --peers=db-0.ledgerline:7100,db-1.ledgerline:7100,db-2.ledgerline:7100
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # This is empty unless the pod gets its host's label, by the feature gate PodTopologyLabelsAdmission or a webhook.
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: XDG_STATE_HOME, value: /var/lib/ledgerline-notes}
          readinessProbe:
            httpGet: {path: /readyz/rollout, port: 7101, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: 7101, scheme: HTTPS}
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/ledgerline}
            - {name: run, mountPath: /run/ledgerline}
            - {name: notes, mountPath: /var/lib/ledgerline-notes}
            - {name: certs, mountPath: /etc/ledgerline/certs, readOnly: true}
      volumes:
        # The host's /run is in memory and outlasts the pod, so a new pod on the same host finds the marker.
        - name: run
          hostPath: {path: /run/ledgerline, type: DirectoryOrCreate}
        # The host remembers the cluster, so that `init` begins no other on new, empty claims.
        - name: notes
          hostPath: {path: /var/lib/ledgerline-notes, type: DirectoryOrCreate}
        # One secret for each node: kubectl create secret generic db-0 --from-file certs/nodes/db-0.ledgerline
        # Every pod mounts them all. Have a CSI driver give each pod its own if one stolen host must not yield the rest.
        - name: certs
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: db-0
                  items:
                    - {key: ca.crt, path: db-0/ca.crt}
                    - {key: node.crt, path: db-0/node.crt}
                    - {key: node.key, path: db-0/node.key}
              - secret:
                  name: db-1
                  items:
                    - {key: ca.crt, path: db-1/ca.crt}
                    - {key: node.crt, path: db-1/node.crt}
                    - {key: node.key, path: db-1/node.key}
              - secret:
                  name: db-2
                  items:
                    - {key: ca.crt, path: db-2/ca.crt}
                    - {key: node.crt, path: db-2/node.crt}
                    - {key: node.key, path: db-2/node.key}
  # Choose a storage class with local SSDs that honour fsync.
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}

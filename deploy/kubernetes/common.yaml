# The volumes and the network of one validator or gateway, in a namespace of its own. Usage: docs/deployment.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: fedledger
spec:
  # Two processes with one key would count as a faulty hospital.
  accessModes: [ReadWriteOncePod]
  resources:
    requests:
      storage: 50Gi
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: fedledger-backups
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests:
      storage: 50Gi
---
apiVersion: v1
kind: Service
metadata:
  name: fedledger
spec:
  # For a gateway, add your provider's annotation for an internal load balancer.
  type: LoadBalancer
  # The limits for each client address need the original addresses.
  externalTrafficPolicy: Local
  # A validator becomes ready only after its peers have connected, and clients fail over by themselves.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: fedledger
  ports:
    - {name: ledger, port: 7400, targetPort: ledger}
    - {name: enrollment, port: 7401, targetPort: enrollment}
---
# The kubelet reaches the probes regardless of this policy.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: fedledger
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: fedledger
  policyTypes: [Ingress]
  ingress:
    - ports:
        - port: ledger
        - port: enrollment

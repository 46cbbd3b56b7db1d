# The text of the cluster file that `comove plan --kubernetes` wrote: --set-file cluster=FILE.
# It says which pods there are, and how much memory each has.
cluster: ""
# The text of its file of names, if it has one: --set-file names=FILE.
names: ""

image:
  repository: comove
  tag: "" # The chart's release.
  pullPolicy: IfNotPresent
  pullSecrets: []

# The Secret with the files of the plan's `credentials` folder. By default it is named as the cluster.
credentials: ""
# A Secret with tls.crt, tls.key and ca.crt, as cert-manager keeps, in place of the plan's own three.
certificate: ""

# The cores that each pod asks for. None has a limit, which would pause it just after a close.
cores:
  gateway: 2
  correlator: 1
  relay: 250m
  searcher: 250m
  judge: 2
  publisher: 1

storage:
  className: "" # The default class. Its disks must honour fsync.
  gateway: 100Gi
  publisher: 5Gi

screens:
  type: ClusterIP
  annotations: {}

# The seconds for which a pod that is to stop goes on, while no other can do its work.
stopPatience: 600

zoneLabel: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []
podAnnotations: {}
env:
  - name: COMOVE_LOG_FORMAT
    value: json

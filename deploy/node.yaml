# The keys are the flags of `ledgerline node`. Only the first two differ between machines.
name: db1
zone: a

dir: /var/lib/ledgerline
listen: ":7100"
http: ":7101"
# The founders. Keep this list as it is when machines are added. They wait until `ledgerline init` begins the cluster.
peers: ["db1:7100", "db2:7100", "db3:7100"]
# This node's own: the files in certs/nodes/HOST. A renewed one is taken up without a restart.
certs: /etc/ledgerline/certs

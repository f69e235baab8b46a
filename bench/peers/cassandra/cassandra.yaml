# A template: one for each node.
cluster_name: quillmart
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: SimpleSnitch
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters: [{seeds: "{{.Seeds}}"}]
listen_address: {{.Address}}
rpc_address: {{.Address}}
# The ring is cut evenly by hand, so that all nodes can start at once.
num_tokens: 1
initial_token: {{.Token}}
auto_bootstrap: false

# A write is acknowledged only once it is synced. The default is every ten seconds.
commitlog_sync: group
commitlog_sync_group_window: 1ms
commitlog_disk_access_mode: direct

materialized_views_enabled: true

# The faster choices of version 5.
storage_compatibility_mode: NONE
paxos_variant: v2
memtable:
  configurations:
    default: {class_name: TrieMemtable}
memtable_allocation_type: offheap_objects
sstable: {selected_format: bti}
disk_access_mode: mmap
trickle_fsync: true
internode_compression: none
auto_snapshot: false

# A writer's thread waits for the sync, so there must be many.
concurrent_writes: 128
concurrent_materialized_view_writes: 128
native_transport_max_threads: 256

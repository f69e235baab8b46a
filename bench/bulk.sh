#!/usr/bin/env bash
# Times an offline and an ordinary import, export, backup and restore of a table of orders with two indexes, on three nodes on this machine.
#
#   bench/bulk.sh BINARY [ROWS [SHARDS]]
#
# By default there are 20 million rows of about 320 bytes, in 270 shards. They go in a temporary directory. The nodes
# get two thirds of the CPUs, and the commands the rest. The restore goes into a new cluster, and the script fails
# unless that then holds exactly the rows that were imported. It needs jq.
set -euo pipefail

binary=$(realpath -e "${1:?usage: $0 BINARY [ROWS [SHARDS]]}")
rows=${2:-20000000}
shards=${3:-270}
node_cpus=$(($(nproc) * 2 / 3))
work=$(mktemp -d)
cluster=
trap 'stop_cluster; rm -rf "$work"' EXIT
cd "$work"

start_cluster() {
  taskset -c "0-$((node_cpus - 1))" "$binary" dev --nodes 3 --port 0 --dir cluster >/dev/null &
  cluster=$!
  until [[ -s cluster/cluster.json ]]; do
    kill -0 "$cluster"
    sleep 0.2
  done
  LEDGERLINE_ADDR=$(jq -r '[.nodes[].grpc] | join(",")' cluster/cluster.json)
  export LEDGERLINE_ADDR
}

stop_cluster() {
  if [[ -n $cluster ]] && kill "$cluster"; then
    wait "$cluster" || true
  fi
  cluster=
  rm -rf cluster
}

# The fields are in the order in which an export writes them. Each note is cut from a long random text, so that it
# compresses no better than a real one would.
print_orders() {
  awk -v rows="$rows" 'BEGIN {
    srand()
    for (i = 0; i < 1000; i++) {
      part = ""
      for (j = 0; j < 1000; j++) part = part sprintf("%c", 97 + int(26 * rand()))
      text = text part
    }
    for (id = 1; id <= rows; id++) {
      printf "{\"buyer_id\":%d,\"created_at\":%d,\"id\":%d,", 3e6 * rand(), 1.7e9 + id, id
      printf "\"merchant_id\":%d,\"note\":\"%s\",", 1e4 ^ rand(), substr(text, 1 + int(999800 * rand()), 200)
      printf "\"status\":\"%s\",\"total\":%d}\n", rand() < 0.5 ? "open" : "closed", 1e5 * rand()
    }
  }'
}

checksum() { LC_ALL=C sort --buffer-size 10% --parallel "$(nproc)" | cksum; }

node_ticks() {
  jq -r '"/proc/\(.nodes[].pid)/stat"' cluster/cluster.json | xargs cat | awk '{ sum += $14 + $15 } END { print sum }'
}

run() {
  taskset -c "$node_cpus-$(($(nproc) - 1))" "$binary" "$@" &>command.log || { tail -n 5 command.log >&2 && false; }
}

measure() { measure_as "$1" run "$@"; }

measure_as() {
  local began ticks
  sync # Otherwise this command would share the disk with what the last one wrote.
  began=$EPOCHREALTIME ticks=$(node_ticks)
  "${@:2}"
  awk -v name="$1" -v rows="$rows" -v began="$began" -v ended="$EPOCHREALTIME" -v ticks=$(($(node_ticks) - ticks)) \
    -v hertz="$(getconf CLK_TCK)" -v disk="$(du -s --block-size 1GB . 2>/dev/null)" 'BEGIN {
    printf "%s: %.1f s, %d rows/s, %.1f us of server CPU a row, %d GB on disk\n",
      name, ended - began, rows / (ended - began), 1e6 * ticks / hertz / rows, disk
  }'
}

imported=$(print_orders | tee orders.jsonl | checksum)
create_indexes() {
  run index create orders open_by_merchant --partition merchant_id --sort created_at --where status=open \
    --include buyer_id,total --shards $(((shards + 3) / 4)) &
  run index create orders by_buyer --partition buyer_id --sort created_at --shards $(((shards + 7) / 8))
  wait $!
}

import_offline() {
  run import orders orders.jsonl
  run table open orders
  create_indexes
}

start_cluster
run table create orders --shards "$shards" --offline
measure_as "offline import" import_offline
rm orders.jsonl.imported
stop_cluster

start_cluster
run table create orders --shards "$shards"
create_indexes
measure import orders orders.jsonl
rm orders.jsonl
measure export orders exported.jsonl
(($(wc -l <exported.jsonl) == rows)) || { echo "the export does not have $rows lines" >&2 && exit 1; }
rm exported.jsonl
measure backup --to backup
stop_cluster

start_cluster
measure restore --from backup
run export orders restored.jsonl
restored=$(checksum <restored.jsonl)
[[ $restored == "$imported" ]] || { echo "the restored rows differ from the imported ones" >&2 && exit 1; }
echo "the restored rows are the imported ones"

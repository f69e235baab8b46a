#!/usr/bin/env bash
# Runs one merchant's pages and writes on three nodes on this machine: four pages for each write, a tenth of them with tokens.
#
#   bench/hot-merchant.sh BINARY RATE [BENCH FLAGS]
#
# Without --no-spreading among the flags, the merchant is spread over every shard of the index. One generator would wait for
# its own record of that merchant, so several share the load. They get the last GENERATOR_CPUS of the CPUs.
set -euo pipefail

usage="usage: $0 BINARY RATE [BENCH FLAGS]"
binary=$(realpath -e "${1:?$usage}")
rate=${2:?$usage}
shift 2
generator_cpus=${GENERATOR_CPUS:-14}
parts=$(((generator_cpus + 1) / 2))
mapfile -t cpus < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
for_nodes=$(IFS=,; echo "${cpus[*]:0:${#cpus[@]}-generator_cpus}")
for_generators=$(IFS=,; echo "${cpus[*]: -generator_cpus}")

work=$(mktemp -d)
taskset -c "$for_nodes" "$binary" dev --dir "$work/cluster" --port 0 -- --no-auto-reshard >"$work/dev.log" 2>&1 &
cluster=$!
trap 'kill $cluster; wait $cluster; rm -rf "$work"' EXIT
until [[ -e $work/cluster/cluster.json ]]; do
  kill -0 $cluster
  sleep 0.2
done
address=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["grpc"])' <"$work/cluster/cluster.json")
shop=(--addr "$address" --seed "$((RANDOM + 1))" --merchants 1 --orders 300000 --accounts 7000 --audit=false --clients $((64 / parts)))

# each_part runs a command of the bench in all parts at once. A part that breaks a limit still has its result.
each_part() {
  local started=()
  for part in $(seq "$parts"); do
    GOMAXPROCS=2 taskset -c "$for_generators" "$binary" bench "$@" --part "$part/$parts" --json "$work/$part.json" >"$work/$part.log" 2>&1 &
    started+=($!)
  done
  wait "${started[@]}" || tail -n 3 "$work/1.log"
}

each_part load "${shop[@]}" --restore-load "$@"
each_part steady "${shop[@]}" --loaded --unchanged --mix list=180,token_list=20,create=25,close=25 --rate "$rate" \
  --warmup 5s --duration 8s --start-at $(($(date +%s) + 7)) "$@"
"$binary" bench merge "$work"/*.json

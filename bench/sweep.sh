#!/bin/bash
# Runs one system once at a series of rates, and prints its lines for results/peers.csv.
# Further arguments are flags, such as --duration, and RATES replaces the rates.
# The peers need Debian and root.
set -euo pipefail
cd "$(dirname "$0")/.."
system=${1:-}
CGO_ENABLED=0 go build -o bin/ledgerline ./cmd/ledgerline
go build -C bench/peers -mod=mod -o ../../bin/peers . # its versions follow the main module's

case $system in
ledgerline) run=(bin/ledgerline bench sweep) rates=4000,12000,20000,40000,60000,70000,80000,100000,130000 ;;
postgres) run=(bin/peers postgres) rates=4000,12000,20000,30000,40000,50000 ;;
mongodb) run=(bin/peers mongodb) rates=4000,8000,12000,16000,20000 ;;
cassandra-3) run=(bin/peers cassandra --nodes 3) rates=4000,8000,12000,16000,20000 ;;
cassandra-6) run=(bin/peers cassandra --nodes 6) rates=2000,4000,6000,8000,12000 ;;
*) echo "usage: $0 ledgerline|postgres|mongodb|cassandra-3|cassandra-6 [FLAGS]" >&2 && exit 2 ;;
esac

json=$(mktemp)
trap 'rm -f "$json"' EXIT
"${run[@]}" --rates "${RATES:-$rates}" --json "$json" "${@:2}" >&2
bin/peers rows "$system" "$json"

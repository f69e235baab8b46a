#!/bin/bash
# Draws results/p99.svg and the table in README.md again, from results/peers.csv.
set -euo pipefail
cd "$(dirname "$0")"
table=$(go run -C peers -mod=mod . plot ../results/peers.csv ../results/p99.svg)
readme=$(TABLE=$table awk '/^\|/ { if (!done++) print ENVIRON["TABLE"]; next } { print }' README.md)
echo "$readme" >README.md

#!/bin/bash
# Builds b829bca, with the patch that brings its benchmark up to date, into the given file.
set -euo pipefail
binary=$(realpath -m "${1:?usage: $0 BINARY}")
cd "$(dirname "$0")/../.."
patch=$PWD/bench/compare/b829bca.patch
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
git archive b829bca | tar -x -C "$old"
cd "$old"
git init --quiet # or git would look for a repository further up
git apply "$patch"
CGO_ENABLED=0 go build -buildvcs=false -o "$binary" ./cmd/ledgerline

#!/bin/bash
# Builds an earlier commit into the given file, with the patch that brings its benchmark up to date, if there is one.
set -euo pipefail
binary=$(realpath -m "${1:?usage: $0 BINARY [COMMIT]}")
commit=${2:-b829bca}
cd "$(dirname "$0")/../.."
patch=$PWD/bench/compare/$commit.patch
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
git archive "$commit" | tar -x -C "$old"
cd "$old"
git init --quiet # or git would look for a repository further up
[[ ! -f $patch ]] || git apply "$patch"
CGO_ENABLED=0 go build -buildvcs=false -o "$binary" ./cmd/ledgerline

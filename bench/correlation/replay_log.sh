#!/bin/bash
# Logs 320 s of the desk market at full rate in a fresh cluster, and times its replay three times.
# Needs 6 GB of temporary disk space. Usage: replay_log.sh [PORT]
set -euo pipefail
comove=$(dirname "$0")/../../build/comove
folder=$(mktemp -d)
cluster=$folder/data/cluster.toml

"$comove" up --data "$folder/data" --port "${1:-7800}" --threshold 0.4 --searchers 1 \
  >"$folder/up.log" 2>&1 &
up=$!
trap 'kill "$up"; wait "$up"; rm -r "$folder"' EXIT

"$comove" gen --profile desk --seed 7 --history 0 --seconds 320 --out "$folder/desk.csv"
"$comove" status --cluster "$cluster" --wait 30 --expect up >/dev/null
"$comove" feed "$folder/desk.csv" --in-order --cluster "$cluster"

TIMEFORMAT='%R s, %U s of processor time'
for _ in 1 2 3; do
  time "$comove" replay --cluster "$cluster" --json | wc -l
done

#!/bin/bash
# Prints the time and memory of views of every odd shape, beside the estimates that admit them.
# Usage: odd_views.sh BENCH_LISTS [JOBS]
set -euo pipefail
shapes=(
  "--views 200 --size 20" "--views 100 --size 100" "--views 24 --size 500" "--views 8 --size 2000"
  "--views 1 --size 10000 --instruments 10000"
  "--views 8 --size 1000 --robust" "--views 8 --size 1000 --robust --window 20"
  "--views 8 --size 1000 --emerging" "--views 8 --size 1000 --neutral --horizon 30"
  "--views 8 --size 1000 --threshold-e4 1000" "--views 8 --size 1000 --neutral --threshold-e4 1"
  "--views 8 --size 1000 --window 3000" "--views 48 --size 100 --window 3000 --robust"
  "--views 4 --size 1000 --window 3000 --neutral --threshold-e4 1"
)
for shape in "${shapes[@]}"; do
  [[ $shape == *3000* ]] && history=3120 || history=450
  [[ $shape == *threshold* || $shape == *emerging* ]] || shape+=" --threshold-e4 4000"
  echo "$shape --history $history"
done | xargs -P "${2:-1}" -I{} bash -c 'echo "{} $("$0" {})"' "$1"

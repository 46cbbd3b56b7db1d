#!/bin/bash
# Times a correlation step and numpy's recomputation in turn on one core, for each instruction set.
# Usage: against_numpy.sh [ROUNDS] [CORE]
set -euo pipefail
cd "$(dirname "$0")/../.."
rounds=${1:-5}
core=${2:-0}

run() {
  local kernels=$1
  shift
  echo "$kernels $(taskset -c "$core" build/bench_correlation --steps 60 "$@")"
  echo "$kernels $(OPENBLAS_NUM_THREADS=1 OPENBLAS_CORETYPE=$kernels \
    taskset -c "$core" bench/correlation/numpy_step.py --repeats 7)"
}

for _ in $(seq "$rounds"); do
  if grep -q avx512f /proc/cpuinfo; then run SkylakeX; fi
  run Haswell --avx2
done

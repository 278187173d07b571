#!/usr/bin/env bash
# How `run` runs its steps, shares the cores among them, and reports.

logs=$PWD/target/ci
rm -rf "$logs"
mkdir -p "$logs"
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
# With fewer cores, sharing them out would leave some test with one.
is_large=$((${#cores[@]} >= 24))
# A step that hangs fails under its own name.
time_max=$((is_large ? 45 : 70))m

# Arguments: a name, and a command. Its output is printed in one piece when it ends.
step() {
  local name=$1 began=$SECONDS verdict=ok
  # Bash has its background jobs ignore these signals, which some tests send.
  env --default-signal=INT,QUIT timeout --verbose --kill-after=30s "$time_max" "${@:2}" \
    </dev/null >"$logs/$name.log" 2>&1 || verdict=FAILED
  {
    flock 9
    printf '%-6s %5d s, from %4d s  %s\n' $verdict $((SECONDS - began)) $began "$name" | tee -a "$logs/steps"
    cat "$logs/$name.log"
  } 9>"$logs/lock"
}

# Runs functions at once, on the same cores.
crowd() (
  for job in "$@"; do "$job" & done
  wait
)

# Runs functions on cores of their own, or in turn on a small machine. Each is given as NAME:SHARE.
apart() (
  local lane total=0 given=0 first end
  for lane in "$@"; do total=$((total + ${lane#*:})); done
  for lane in "$@"; do
    first=$((given * ${#cores[@]} / total))
    given=$((given + ${lane#*:}))
    end=$((given * ${#cores[@]} / total))
    if ((is_large)); then
      on_cores "${cores[*]:first:end-first}" "${lane%:*}" &
    else
      "${lane%:*}"
    fi
  done
  wait
)

on_cores() {
  taskset --cpu-list --pid "${1// /,}" $BASHPID >/dev/null
  "$2"
}

# Fails if any step did.
summarize() {
  local name failed
  printf '\nThe steps took %d min %d s on %d cores:\n' $((SECONDS / 60)) $((SECONDS % 60)) ${#cores[@]}
  sort -k2,2n "$logs/steps"
  mapfile -t failed < <(awk '$1 == "FAILED" { print $NF }' "$logs/steps")
  for name in "${failed[@]}"; do
    printf '\nFrom target/ci/%s.log:\n' "$name"
    { grep -aE '^( *FAIL|ERROR|MISSED|error|timeout:|---- )' "$logs/$name.log" || cat "$logs/$name.log"; } |
      tail -n 12 | cut -c-200
  done
  ((${#failed[@]} == 0)) || { printf '\nFAILED: %s\n' "${failed[*]}" && false; }
}

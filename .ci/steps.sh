# shellcheck shell=bash
# Runs commands as concurrent steps, each with its own log. Source it with `set -euo pipefail`.

# Job control gives each step a process group, and keeps it from inheriting an ignored SIGINT.
set -m

work_directory=$(mktemp -d)
# Indexed by step. step_process_ids has only the steps that are running.
step_commands=() step_cpus=() step_start_times=() step_process_ids=()
failed_steps=()
summary_lines=()

list_allowed_cpus() {
  local range
  for range in $(awk '/^Cpus_allowed_list/ { gsub(",", " ", $2); print $2 }' /proc/self/status); do
    seq "${range%-*}" "${range#*-}"
  done
}

mapfile -t free_cpus < <(list_allowed_cpus)
cpu_count=${#free_cpus[@]}

# Each step writes its index and exit code to this FIFO.
mkfifo "$work_directory/results"
exec {result_descriptor}<>"$work_directory/results"

terminate_steps() {
  local process_id
  for process_id in "${step_process_ids[@]}"; do
    kill -- "-$process_id" 2>/dev/null || true
  done
  wait
  rm -rf "$work_directory"
}
trap terminate_steps EXIT

report_interruption() {
  local index
  for index in "${failed_steps[@]}"; do print_log FAILED "$index"; done
  for index in "${!step_process_ids[@]}"; do print_log INTERRUPTED "$index"; done
  exit 1
}
trap report_interruption INT TERM

# Usage: print_log STATUS INDEX
print_log() {
  printf '\n==== %s: %s\n' "$1" "${step_commands[$2]}"
  cat "$work_directory/$2.log"
}

# Usage: spawn_step CPU_LIST COMMAND...
# An empty CPU_LIST leaves the affinity unchanged.
spawn_step() {
  local cpu_list=$1 index=${#step_commands[@]}
  shift
  echo "== started at $SECONDS s${cpu_list:+ on CPUs $cpu_list}: $*"
  step_commands[index]=$* step_cpus[index]=$cpu_list step_start_times[index]=$SECONDS
  {
    local exit_code=0
    ${cpu_list:+taskset --cpu-list "$cpu_list"} "$@" {result_descriptor}>&- || exit_code=$?
    echo "$index $exit_code" >&"$result_descriptor"
  } </dev/null &>"$work_directory/$index.log" &
  step_process_ids[index]=$!
}

# Waits until any step exits, records its result and releases its CPUs.
wait_for_one_step() {
  local index exit_code status=passed released_cpus
  read -r -u "$result_descriptor" index exit_code
  wait "${step_process_ids[index]}"
  unset 'step_process_ids[index]'
  IFS=, read -r -a released_cpus <<<"${step_cpus[index]}"
  free_cpus+=("${released_cpus[@]}")
  if ((exit_code == 0)); then
    print_log passed "$index"
  else
    status=FAILED
    failed_steps+=("$index")
  fi
  summary_lines+=("$(printf '== %s at %4d s, after %4d s: %s' "$status" "$SECONDS" \
    $((SECONDS - step_start_times[index])) "${step_commands[index]}")")
  echo "${summary_lines[-1]}"
}

# Usage: start_shared_step COMMAND...
# Starts COMMAND on all CPUs.
start_shared_step() {
  spawn_step "" "$@"
}

# Usage: start_pinned_step CPU_COUNT COMMAND...
# Waits until CPU_COUNT CPUs are free, or all of them, and starts COMMAND on those CPUs.
start_pinned_step() {
  local count=$(($1 < cpu_count ? $1 : cpu_count))
  shift
  while ((${#free_cpus[@]} < count)); do wait_for_one_step; done
  local cpus="${free_cpus[*]:0:count}"
  free_cpus=("${free_cpus[@]:count}")
  spawn_step "${cpus// /,}" "$@"
}

print_summary() {
  printf '\n==== Summary\n'
  printf '%s\n' "${summary_lines[@]}"
}

# Waits for all steps. If any failed, prints their logs and the summary last, and exits with 1.
wait_for_steps() {
  local index
  while ((${#step_process_ids[@]} > 0)); do wait_for_one_step; done
  ((${#failed_steps[@]} > 0)) || return 0
  for index in "${failed_steps[@]}"; do print_log FAILED "$index"; done
  print_summary
  exit 1
}

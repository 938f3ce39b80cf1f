#!/usr/bin/env bash
# Measures a fresh local cluster through each of its interfaces.
#
#   bench/local.sh PART...    parts: peak most long disk overload lone matrix embedded crowd cli history restart archive follower
#
# The clusters live under $TMPDIR, which must be on the disk to be measured.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
tw=$work/tidewater
dir=$work/cluster
dev=
trap 'stop; rm -rf "$work"' EXIT
go build -o "$tw" ./cmd/tidewater

stop() {
  [[ -z $dev ]] || { kill "$dev" && wait "$dev"; }
  dev=
}

open() {
  : >"$work/out"
  "$tw" dev --dir "$dir" "$@" >>"$work/out" &
  dev=$!
  until grep -q '^ready' "$work/out"; do
    kill -0 "$dev"
    sleep 0.01
  done
}

fresh() {
  stop
  rm -rf "$dir"
  open "$@"
}

# The peak resident memory of the largest core, in MiB.
core_mib() {
  jq '.[] | select(.role == "core").pid' "$dir/nodes.json" |
    while read -r pid; do awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"; done | sort -n | tail -n 1
}

bench() {
  local label=$1
  shift
  "$tw" bench --dir "$dir" --json "$@" | jq -r --arg name "$label" '
    def ms: [.p50, .p99, .max] | map(. * 100 | round / 100) | join("/");
    "\($name): \(.committed_per_s | round)/s (\(.each_second | min)..\(.each_second | max)) commit \(.commit_ms | ms)"
    + (if .receivers > 0 then " e2e \(.end_to_end_ms | ms)" else "" end)
    + " fair \(.least_served * 100 | round)% \(.failures | join("; "))"'
}

# timed LABEL COUNT COMMAND... prints how many a second the command handles.
timed() {
  local label=$1 count=$2 start=${EPOCHREALTIME/./}
  shift 2
  "$@" >/dev/null
  local micros=$((${EPOCHREALTIME/./} - start))
  echo "$label: $((count * 1000000 / micros))/s, $((micros / 1000)) ms"
}

part_peak() {
  fresh --receivers 20
  bench "peak, 20 receivers" --rate 40000 --duration 60s
}

part_most() {
  fresh --receivers 0
  bench "most, 4 s" --rate 0 --duration 4s
  fresh --receivers 0
  bench "most dispatch commands, 4 s" --rate 0 --duration 4s --dispatch
}

part_long() {
  fresh --receivers 0
  bench "most, 12 s" --rate 0 --duration 12s
}

# What seven plain writers get from the disk, to compare with the part above.
part_disk() {
  stop
  rm -rf "$dir"
  mkdir "$dir"
  write() {
    for i in 1 2 3 4 5 6 7; do dd if=/dev/zero of="$dir/$1.$i" bs=4M count=100 oflag=dsync status=none & done
    wait
  }
  for round in 1 2 3 4 5 6; do timed "MiB written, round $round" 2800 write $round; done
}

part_overload() {
  for rate in 200000 600000 1200000; do
    fresh --receivers 0
    bench "offered $rate/s" --rate $rate --duration 3s
    echo "  largest core: $(core_mib) MiB"
  done
}

part_lone() {
  fresh --receivers 1
  for via in go grpc json; do
    bench "lone $via" --via $via --rate 0 --clients 1 --in-flight 1 --duration 2s --warmup 200ms
  done
}

# each_load LABEL OPTION... runs the most load of each size, from 1 and from 1,000 clients.
each_load() {
  local label=$1
  shift
  for size in 32 1024 1MiB; do
    for clients in 1 1000; do
      local flight=$((clients == 1 ? 8192 : 16))
      [[ $size != 1MiB || $clients == 1 ]] || flight=1
      fresh --receivers 1
      bench "$label $size x$clients" --rate 0 --size $size --clients $clients --in-flight $flight --duration 3s "$@"
    done
  done
}

part_matrix() {
  for via in go grpc json; do each_load $via --via $via; done
}

part_embedded() {
  each_load embedded --embed "$dir/credentials/receiver-1.pem"
}

# A second process reads too, to tell the receiver's waits from those of the load's own process.
part_crowd() {
  fresh --receivers 1
  bench "a bystander" --rate 200 --clients 1 --warmup 2s --duration 4s &
  bench "1,000 gRPC clients" --via grpc --rate 0 --clients 1000 --in-flight 16 --duration 4s
  wait $!
}

# Each is a size, and a count of commands that takes a second or two.
shapes=("32 2000000" "1024 500000" "1048576 500")

# lines SIZE COUNT writes commands to $work/lines.
lines() {
  head -c $(($1 * $2 * 3 / 4)) /dev/urandom | base64 -w "$1" >"$work/lines"
}

part_cli() {
  for shape in "${shapes[@]}"; do
    read -r size count <<<"$shape"
    fresh --receivers 1
    lines "$size" "$count"
    timed "submit $size" "$count" "$tw" submit --dir "$dir" <"$work/lines"
    timed "tail $size" "$count" "$tw" tail --dir "$dir" --node receiver-1 --count "$count"
    timed "tail --json $size" "$count" "$tw" tail --dir "$dir" --node receiver-1 --count "$count" --json
    timed "tail from a core $size" "$count" "$tw" tail --dir "$dir" --node core-1 --count "$count"
  done
}

# A receiver serves 256 readers, so 1,000 take four. The rates are of all readers together.
part_history() {
  go build -o "$work/history" ./bench/history
  for shape in "${shapes[@]}"; do
    read -r size count <<<"$shape"
    fresh --receivers 4
    lines "$size" "$count"
    "$tw" submit --dir "$dir" <"$work/lines" >/dev/null
    for readers in 1 1000; do
      local each=$((readers == 1 ? count : count / 100))
      for via in embedded go grpc json json-stream; do
        timed "$via $size x$readers" $((each * readers)) "$work/history" --dir "$dir" --via $via --count $each --readers $readers
      done
    done
  done
}

# One core, because seven logs of 20 GB need a larger disk than most have to spare.
part_restart() {
  fresh --cores 1 --receivers 0
  until (($(du -sm "$dir" | cut -f 1) >= 20000)); do
    bench "filling" --rate 0 --duration 5s --warmup 0s >/dev/null
  done
  stop
  timed "restart with $(du -sm "$dir" | cut -f 1) MiB of log" 1 open
  stop
  find "$dir" -name '*.log' -exec dd if={} iflag=nocache count=0 status=none \;
  timed "the same, with none of it cached" 1 open
}

# $ARCHIVE, if set, is a bucket or a folder under which the archives go.
part_archive() {
  local to=${ARCHIVE:-$work}/archive-$$-$RANDOM writer
  fresh --receivers 0 --retain-size 300MB
  "$tw" archive --dir "$dir" --to "$to" --register main --follow 2>>"$work/writer" &
  writer=$!
  bench "twice the peak" --dispatch --rate 80000 --duration 12s &
  local load=$!
  while kill -0 "$load" 2>/dev/null; do
    "$tw" status --dir "$dir" --json | jq '[.nodes[].detail.agreement.archives[0].lag_seconds // 0] | max'
    sleep 0.3
  done | sort -g | tail -n 1 | xargs printf 'the cores saw it trail by at most %.1f s\n'
  awk '/^VmHWM/ { print "the writer took", int($2 / 1024), "MiB" }' "/proc/$writer/status"
  awk '{ print "and", ($14 + $15) / 100, "processor seconds" }' "/proc/$writer/stat"
  kill "$writer" && wait "$writer"
  "$tw" archive --dir "$dir" --to "$to" >/dev/null
  stop
  local mb
  mb=$("$tw" verify --archive "$to" | awk '/^size/ { print int($2) }')
  timed "MB exported, of $mb" "$mb" "$tw" export --archive "$to"
  timed "MB verified" "$mb" "$tw" verify --archive "$to"
}

# What an archive's writer adds to commits, by the core that it reads from, and by whether it shares the cores'
# processors. Four are kept apart, and stand for another machine.
part_follower() {
  local last=$(($(nproc) - 1)) writer
  local -A processors=([shared]=0-$((last - 4)) [apart]=$((last - 3))-$last)
  taskset -pc "${processors[shared]}" $$ >/dev/null
  GOMAXPROCS=4 fresh --receivers 0 --retain-size 300MB
  bench warming --dispatch --duration 5s >/dev/null
  for way in none leader/shared other/apart leader/apart other/shared none; do
    if [[ $way != none ]]; then
      local status core
      status=$("$tw" status --dir "$dir" --json)
      core=$(jq -r --arg leader "$(jq -r .leader <<<"$status")" --arg from "${way%/*}" '
        first(.[] | select((.name == $leader) == ($from == "leader"))).api | ltrimstr("https://")' "$dir/nodes.json")
      "$tw" trim --dir "$dir" --yes --before "$(jq .last_index <<<"$status")" &>/dev/null # so it has no past to copy
      taskset -c "${processors[${way#*/}]}" "$tw" archive --credentials "$dir/credentials/operator.pem" --cores "$core" \
        --to "$work/followed" --register main --follow 2>>"$work/writer" &
      writer=$!
    fi
    bench "writer $way" --dispatch --warmup 2s --duration 4s
    [[ $way != none ]] || continue
    kill "$writer" && wait "$writer"
    "$tw" archives release --dir "$dir" main >/dev/null
    rm -r "$work/followed"
  done
  taskset -pc "0-$last" $$ >/dev/null
}

echo "waits are p50/p99/max in ms"
for part; do "part_$part"; done

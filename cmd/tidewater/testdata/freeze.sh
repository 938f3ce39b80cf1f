#!/usr/bin/env bash
# Has a released program write the data that README.md describes: freeze.sh PROGRAM FOLDER PORT
# The core listens at that port, and the receiver at the next. It needs curl and jq.
set -euo pipefail
program=$1 core=127.0.0.1:$3 depot=127.0.0.1:$(($3 + 1))
export TIDEWATER_CORES=$core
mkdir "$2"
cd "$2"
scratch=$(mktemp -d)
trap 'jobs -p | xargs -r kill; rm -rf "$scratch"' EXIT

as() { "$program" "${@:2}" --credentials "credentials/$1.pem"; }
issue() { "$program" issue --authority . --valid 9000d "$@"; }
commands() { for index in "$@"; do as app submit --key "east/$index" "command $index"; done; }
printed() { as app tail --json --from "$1" --count "$(($2 - $1 + 1))"; }
stop() { kill "$1" && wait "$1"; }

start_core() {
  "$program" core --credentials credentials/core-1.pem --data-dir data --mark-dir "$(mktemp -dp "$scratch")" &
  core_pid=$!
}

lease() {
  curl -sS --fail-with-body --retry 20 --retry-all-errors --retry-delay 1 --cert credentials/app.pem --cacert credentials/app.pem \
    -H 'content-type: application/json' -d "$2" "https://$depot/tidewater.v1.LeaseService/$1"
}

"$program" init --authority . core-1
issue --renew core core-1
issue --renew operator operator
issue client app --publish depot,leases
issue client east --allow east/
issue client stolen
issue receiver depot-1 --zone east
"$program" format --data-dir data --credentials credentials/core-1.pem

# The first history has two commands that a restore undoes.
start_core
commands 1 2 3 4 5 6
sleep 3
"$program" backup --data-dir data --to "$scratch/backup"
as app submit "undone 7" "undone 8"
printed 6 8 >before-restore.jsonl
as operator archive --to archive
stop "$core_pid"
rm -r data
"$program" restore --data-dir data --credentials credentials/core-1.pem --from "$scratch/backup" --authority .
start_core
as operator found --authority .

# The second has a blackout, since each start has lost its mark.
commands 7 8
printf 'state at 8' >"$scratch/state"
as app publish --application depot --index 8 --epoch "$(printed 8 8 | jq -r .epoch)" "$scratch/state"
stop "$core_pid"
start_core
commands 9 10
printf 'command 11\ncommand 12\n' | as app submit --session billing

"$program" receiver --credentials credentials/depot-1.pem --listen "$depot" --data-dir depot-1 --leases credentials/app.pem &
depot_pid=$!
lease Acquire '{"name": "held", "holder": "ada", "ttl": "31000000s", "id": "ada-1"}' >lease.json
token=$(lease Acquire '{"name": "released", "holder": "bob", "ttl": "31000000s", "id": "bob-1"}' | jq .lease.token)
lease Release '{"name": "released", "token": '"$token"'}'

last=$(as app submit "the last command")
as app tail --node "$depot" --name dispatch --from 1 --count "$last"
as app tail --node "$depot" --name eastern --key east/ --from 1 --count 10
as operator expect depot-1/dispatch depot-1/eastern depot-1
as operator expect core-1 || true # v0.4.0 refuses the name of a core.
as operator expect depot-2
as operator revoke --authority . stolen
as operator archive --to archive --register main
printed 1 "$last" >commands.jsonl
as operator trim --before 4 --yes
sleep 6 # for the reports to reach the roster
as operator archive --to archive --register main
"$program" backup --data-dir data --to backup
stop "$depot_pid"
stop "$core_pid"

cp -r data "$scratch/data"
start_core
as operator archive --to second-archive --register second
stop "$core_pid"
mv data two-archives
mv "$scratch/data" data

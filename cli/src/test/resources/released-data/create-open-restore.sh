#!/usr/bin/env bash
# Usage: create-open-restore.sh RELEASE LAUNCHER
# Writes open-restore-RELEASE.tar.gz beside this script: one server that is killed during a restore, for OpenRestoreUpgradeIT.
# LAUNCHER is that release's bin/stitchgraph. Never replace the archive of a release.
#
# older/ bans account:1 to account:20. newer/ has unbanned the even ones, and bans account:21 too. The server has loaded
# shard 0 of both, so its log has the ban states of exports, and it lacks shard 1.
set -euo pipefail

archive=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/open-restore-${1:?usage: create-open-restore.sh RELEASE LAUNCHER}.tar.gz
stitchgraph=$2
export STITCHGRAPH_URL=http://127.0.0.1:7490
server='{"id": 0, "peerAddress": "127.0.0.1:7491", "url": "'$STITCHGRAPH_URL'", "machine": "local", "zone": "local"}'

work_directory=$(mktemp -d)
cd "$work_directory"
trap 'kill -9 "$server_pid" 2>/dev/null || true; rm -rf "$work_directory"' EXIT

start_server() {
    rm -rf data
    cat >config.json <<CONFIG
{"formatVersion": 1, "clusterId": "$(od -An -N8 -tx8 /dev/urandom | tr -d ' ')", "server": $server,
 "httpBindAddress": "127.0.0.1:7490", "peerBindAddress": "127.0.0.1:7491", "dataDirectory": "data",
 "security": null, "placeholderIds": ["null"],
 "settings": {"hashSeed": 1, "shardCount": 2, "foundingServers": [$server], "windowEntryCount": 512,
  "heavyThreshold": 100, "checkpointBytes": 1048576, "relayThreshold": 25}}
CONFIG
    touch server-0.founding
    "$stitchgraph" server --config config.json --id 0 >server.log 2>&1 &
    server_pid=$!
    curl -fs --retry 120 --retry-all-errors --retry-delay 1 "$STITCHGRAPH_URL/health/ready" >/dev/null
}

kill_server() { kill -9 "$server_pid" && { wait "$server_pid" || true; }; }

start_server
for index in $(seq 30); do echo "account:$index,card:$index"; done | "$stitchgraph" import
seq -f account:%g 20 | xargs "$stitchgraph" ban
"$stitchgraph" export --per-shard --output older
seq -f account:%g 2 2 20 | xargs "$stitchgraph" unban
"$stitchgraph" ban account:21
"$stitchgraph" export --per-shard --output newer
kill_server

start_server
"$stitchgraph" import older/shard-0000.jsonl
"$stitchgraph" import newer/shard-0000.jsonl || echo "the versions are mixed, so the exit code is 1"
kill_server
tar -czf "$archive" --owner=0 --group=0 --exclude='data/reserve*' config.json older newer data

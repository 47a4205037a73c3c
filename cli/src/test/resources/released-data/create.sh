#!/usr/bin/env bash
# Usage: create.sh RELEASE [LAUNCHER]
# Writes RELEASE.tar.gz beside this script: a one-server data directory for ReleasedDataIT. Its small settings make
# checkpoints, edge runs, window rotations and a heavy component appear. Never replace the archive of a release.
set -euo pipefail

fixture_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
archive=$fixture_directory/${1:?usage: create.sh RELEASE [LAUNCHER]}.tar.gz
stitchgraph=${2:-$fixture_directory/../../../../../bin/stitchgraph}
url=http://127.0.0.1:7490
server='{"id": 0, "peerAddress": "127.0.0.1:7491", "url": "'$url'", "machine": "local", "zone": "local"}'

# Deleted at the end: while it exists, its marker makes any other copy of this server look like an old disk.
work_directory=$(mktemp -d)
cd "$work_directory"
cat >config.json <<CONFIG
{"formatVersion": 1, "clusterId": "0000000000000001", "server": $server,
 "httpBindAddress": "127.0.0.1:7490", "peerBindAddress": "127.0.0.1:7491", "dataDirectory": "data",
 "security": null, "placeholderIds": ["null"],
 "settings": {"hashSeed": 1, "shardCount": 3, "foundingServers": [$server], "windowEntryCount": 64,
  "heavyThreshold": 100, "checkpointBytes": 4096, "relayThreshold": 25}}
CONFIG
touch server-0.founding
"$stitchgraph" server --config config.json --id 0 >server.log 2>&1 &
server_pid=$!
trap 'kill -9 "$server_pid" 2>/dev/null || true; rm -rf "$work_directory"' EXIT
curl -fsS --retry 120 --retry-all-errors --retry-delay 1 "$url/health/ready" >/dev/null

post_json() { curl -fsS "$url/v1/$1" -H 'Content-Type: application/json' -d "$2" && echo; }

# Line i of answers.jsonl has the answer to the edge from node:i-1 to node:i. node:100 is banned from 101 to 200.
for index in $(seq 300); do
    post_json edges '{"edges": [{"source": "node:'$((index - 1))'", "target": "node:'"$index"'"}], "check": ["node:0"]}'
    [[ $index != 100 ]] || version=$(post_json bans '{"nodes": ["node:100"], "banned": true}' | tr -dc 0-9)
    [[ $index != 200 ]] || post_json bans '{"nodes": ["node:100"], "banned": false, "basedOnVersion": '"$version"'}' >/dev/null
done >answers.jsonl
kill -9 "$server_pid"
wait "$server_pid" || true
tar -czf "$archive" --owner=0 --group=0 --exclude=data/reserve config.json answers.jsonl data

#!/usr/bin/env bash
# Usage: create-cluster.sh RELEASE [LAUNCHER]
# Writes cluster-RELEASE.tar.gz beside this script: the data directories of three servers, for ReleasedClusterIT.
# LAUNCHER is that release's bin/stitchgraph. Never replace the archive of a release.
#
# The cluster restores an export with bans and unbans, takes payments, ban requests with idempotency keys and a bulk
# load, and is killed. Server 2 is killed earlier, so it lags. expected/ has the release's own answers at some versions.
set -euo pipefail

fixture_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
release=${1:?usage: create-cluster.sh RELEASE [LAUNCHER]}
archive=$fixture_directory/cluster-$release.tar.gz
stitchgraph=${2:-$fixture_directory/../../../../../bin/stitchgraph}
export STITCHGRAPH_URL=http://127.0.0.1:7490
export STITCHGRAPH_SERVER_JAVA_OPTS='-Xms256m -Xmx700m -XX:ActiveProcessorCount=2 -Dstitchgraph.warmUpMillis=0'

work_directory=$(mktemp -d)
cd "$work_directory"
server_pids=()
trap 'kill -9 "${server_pids[@]}" 2>/dev/null || true; rm -rf "$work_directory"' EXIT

describe_server() {
    echo '{"id": '"$1"', "peerAddress": "127.0.0.1:749'$(($1 + 3))'", "url": "http://127.0.0.1:749'"$1"'",
 "machine": "machine-'"$1"'", "zone": "local"}'
}

# Arguments: the directory, the number of servers.
start_cluster() {
    local cluster_id servers id
    cluster_id=$(od -An -N8 -tx8 /dev/urandom | tr -d ' ')
    servers=$(for ((id = 0; id < $2; id++)); do describe_server "$id" | tr -d '\n' && echo; done | paste -sd,)
    for ((id = 0; id < $2; id++)); do
        mkdir -p "$1/server-$id"
        cat >"$1/server-$id/config.json" <<CONFIG
{"formatVersion": 1, "clusterId": "$cluster_id", "server": $(describe_server "$id"),
 "httpBindAddress": "127.0.0.1:749$id", "peerBindAddress": "127.0.0.1:749$((id + 3))", "dataDirectory": "data",
 "security": null, "placeholderIds": ["null"],
 "settings": {"hashSeed": 1, "shardCount": 3, "foundingServers": [$servers], "windowEntryCount": 512,
  "heavyThreshold": 100, "checkpointBytes": 4096, "relayThreshold": 25}}
CONFIG
        touch "$1/server-$id/server-$id.founding"
        "$stitchgraph" server --config "$1/server-$id/config.json" --id "$id" >"$1-$id.log" 2>&1 &
        server_pids[id]=$!
    done
    for ((id = 0; id < $2; id++)); do
        curl -fs --retry 120 --retry-all-errors --retry-delay 1 "http://127.0.0.1:749$id/health/ready" >/dev/null
    done
}

kill_server() { kill -9 "${server_pids[$1]}" && { wait "${server_pids[$1]}" || true; }; }

# Arguments: the path, the body, further arguments of curl. Prints the response's version.
post_json() {
    curl -fsS --retry 5 "$STITCHGRAPH_URL/v1/$1" -H 'Content-Type: application/json' -d "$2" "${@:3}" |
        grep -o '"version":[0-9]*' | head -n 1 | cut -d: -f2
}

read_version() { post_json components '{"nodes": []}'; }

# Arguments: the node, the state. Appends the request to expected/requests.txt.
request_ban() {
    local based_on_version version condition='' key=key-$1-$2
    based_on_version=$(read_version)
    [[ $release == 0.3.0 ]] || condition=', "basedOnVersion": '$based_on_version
    version=$(post_json bans '{"nodes": ["'"$1"'"], "banned": '"$2$condition"'}' -H "Idempotency-Key: $key")
    echo "$1 $2 $based_on_version $version $key" >>expected/requests.txt
}

# Arguments: the first and the last payment. Every payment has a repeated edge and a typed one.
write_payments() {
    local index
    for index in $(seq "$1" "$2"); do
        post_json edges '{"edges": [{"source": "account:'$((index % 70))'", "target": "card:'"$index"'", "type": "paid_with"},
 {"source": "account:'$((index % 70))'", "target": "device:'$((index % 70 % 9))'"},
 {"source": "card:'"$index"'", "target": "address:straße '$((index % 3 + index % 70 % 9 / 3 * 3))'"}]}' >/dev/null
    done
}

save_answers() {
    local version nodes
    version=$(read_version)
    "$stitchgraph" export --version "$version" --output "expected/$version.export.jsonl"
    nodes=$(grep -oE '"(source|target|node)":"[^"]*"' "expected/$version.export.jsonl" | cut -d: -f2- | sort -u | paste -sd,)
    curl -fsS "$STITCHGRAPH_URL/v1/components?version=$version" -H 'Content-Type: application/json' \
        -d '{"nodes": ['"$nodes"', "absent:unbanned"]}' >"expected/$version.components.json"
}

mkdir expected
start_cluster source 1
for index in $(seq 40); do echo "restored:$index,restored:$((index % 4 + 100))"; done | "$stitchgraph" import
"$stitchgraph" ban restored:1 restored:2 restored:3 restored:4 restored:isolated
"$stitchgraph" unban restored:3 restored:4 restored:isolated
"$stitchgraph" export --output backup.jsonl
kill_server 0

start_cluster cluster 3
"$stitchgraph" import backup.jsonl
save_answers
write_payments 1 120
for node in account:1 account:2 account:3 restored:1 restored:4 absent:banned; do request_ban "$node" true; done
for node in account:2 restored:2 absent:unbanned; do request_ban "$node" false; done
save_answers
if [[ $("$stitchgraph" import --help) == *--bulk* ]]; then
    for index in $(seq 300); do echo "loaded:$index,loaded:$((index % 2 == 0 ? 0 : index % 14 + 1000))"; done >load.csv
    echo 'loaded:0,account:5' >>load.csv
    printf '{"node": "loaded:%d", "banned": true}\n' 2 3 >load-bans.jsonl
    "$stitchgraph" import --bulk load.csv load-bans.jsonl
    save_answers
fi
write_payments 121 200
kill_server 2
write_payments 201 260
request_ban account:3 false
request_ban account:4 true
write_payments 261 265
save_answers
kill -9 "${server_pids[0]}" "${server_pids[1]}"
wait || true
mv expected cluster/
tar -czf "$archive" --owner=0 --group=0 --exclude='*/data/reserve*' -C cluster expected server-0 server-1 server-2

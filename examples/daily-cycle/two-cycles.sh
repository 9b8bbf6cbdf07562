#!/bin/bash
# two-cycles.sh FOLDER: all the steps of docs/flood-cycle.md, in a folder that it fills.
set -eu
here=$(dirname "$0")
mkdir -p "${1:?give a folder to work in}"
cp "$here"/*.toml "$here"/*.csv "$here"/../river-town/make_terrain.py "$1"
cd "$1"
[ -e terrain.tif ] || ./make_terrain.py 2

polder run --shape 4 --local 4 --dir monday-job -- polder-flood monday.toml --out monday

polder run --shape 2x3 --local 6 --spares 1 --dir tuesday-job -- \
  polder-flood tuesday.toml --out tuesday &
forecast=$!
trap 'kill "$forecast" 2>/dev/null' ERR INT TERM
until [ -e tuesday/gauges.csv ]; do
  kill -0 "$forecast"
  sleep 0.1
done

cp newer-rain.csv rain.csv

machine=$(polder status --dir tuesday-job --json | python3 -c \
  'import json, sys; print(next(m["pid"] for m in json.load(sys.stdin)["machines"] if m["pod"] == 1))')
kill -KILL -- "-$machine"

while kill -0 "$forecast" 2>/dev/null; do
  tail -n 1 tuesday/gauges.csv
  sleep 1
done
wait "$forecast"

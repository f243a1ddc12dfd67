#!/bin/bash
# Each call plays the next of six trials.
n=$(cat /tmp/trials 2>/dev/null || echo 0); echo $((n + 1)) >/tmp/trials
export DRIFTWELL_BINARY=$PWD/bin/driftwell
run() { (cd bench && ../bin/bench.test -test.run '^$' -test.benchtime 1x -seeds /tmp/seeds -state-mib 1024 "$@") >/tmp/trial.log 2>&1; }
trial() {
	export DRIFTWELL_TRIAL=$1; shift
	echo "$*"; run -test.bench 'Trial$' "$@" || tail -c 500 /tmp/trial.log
	grep '^=' /tmp/trial.log
}
case $n in
0 | 5) trial 'off;base;idle;lead=5,open=5;seize=1.5;ungated;free,open=5' -length 42s ;;
1) trial 'off;base;idle;free,open=5' -length 24s -trial-level linearizable ;;
2) trial 'off;base;gap=1;idle' -length 24s -trial-readers none ;;
3) trial 'old;base;nodefer;busy=200' -length 24s -trial-flood ;;
4) run -test.bench 'Capacity$' -length 8s; tr -s ' ' </tmp/trial.log | grep '^ ' ;;
esac

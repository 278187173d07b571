[ -d target ] || exit 0
B=$PWD/target/release; S=$PWD/../candidate/trial; N=$(cat n 2>/dev/null || echo 0); echo $((N+1)) >n; T=$(ls target/t/release/deps/ringkeep_net-* | grep -v '\.'); c() { $T crowded --ignored --nocapture | grep locked; }; c; grep -q FAIR crates/net/src/transport/parallel.rs && { echo fair; FAIR=1 c; }; N=0
rm -rf w; mkdir w; cd w; ulimit -n $(ulimit -Hn)
H="--machines 127.44.0.1=eu-west,127.44.0.2=us-east,127.44.0.3=eu-east,127.44.0.9=eu-west --bundle-port 7044 --network $S/wide.json --start-over 1"; J="--invite r1/invitation --join 127.44.0.1:21002"
for i in 1 2 3; do taskset -c 8-31 $B/ringkeep-load host --dir r$i $([ $i = 1 ] || echo $J) --ip 127.44.0.$i --base-port $((20000+1000*i)) $H --nodes 14 >r$i.out 2>&1 & sleep 2; done
taskset -c 0-7 $B/ringkeep-load host --dir g $J --ip 127.44.0.9 --base-port 24900 $H --nodes 1 -- --gateway >g.out 2>&1 & G=$!
sleep 9; cat r?/nodes >nodes; R="--seed 5 --keys 100000"; timeout 30 $B/ringkeep-load preload --node-list nodes $R --window 4000 >/dev/null 2>pre.err || tail -c 200 pre.err; P=$(pgrep -P $G | tail -1)
taskset -c 0-7 $B/ringkeep-load run --node-list g/nodes $R --rate 68000 --threads 2 --connections 512 --protocol resp --workload catalog --seconds 16 >run.json 2>run.err & L=$!
sleep 5; [ $N = 2 ] && perf record -q -F 500 -o perf.data -p $P -- sleep 5 &
grep '^cpu[0-9]' /proc/stat >s1; python3 $S/look.py $P $G $L; grep '^cpu[0-9]' /proc/stat | paste s1 - | awk '{g=NR>8; n[g]++; i[g]+=$16-$5; s[g]+=$20-$9} END{for(g=0;g<2;g++) printf "idle %d steal %d; ", i[g]/n[g]/10, s[g]/n[g]/10}'; wait $L; python3 -c "
import json;f=json.load(open('run.json'))['figures'];print(f['failures'],[(f[k]['p50_ms'],f[k]['p99_ms']) for k in('gets','writes')])"
kill $G $(for i in 1 2 3; do cat r$i/pid; echo; done); wait
[ $N = 2 ] && N=10 bash $S/rep.sh ring lane reader | sed -E 's/^( [0-9.]+%).*(.{36})$/\1 \2/'; true

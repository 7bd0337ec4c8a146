n=$(cat /tmp/count 2>/dev/null || echo 0); echo $((n+1)) > /tmp/count
kinds=(slow-to-store slow-to-catalog slow-network lossy capped stutter)
taskset -c 0-17 timeout 130 python3 bench/slow/rig.py bin --port 3000 --rate 150000 --brokers 18 --partitions 3200 --producers 150 --seconds 56 5:9:seat:half 18:9:seat:forty 31:9:seat:steal 44:9:seat:hog > /tmp/a 2>&1 &
taskset -c 18-23 timeout 130 python3 bench/slow/rig.py bin --port 3500 --rate 20000 --brokers 6 --flags '--catalog-zones a,b,c' --seconds 60 4:18:store-0:half 26:14:follower:half 46:14:leader:quota > /tmp/b 2>&1 &
for i in 0 1; do ( k=${kinds[$(( (2*n+i+n/3) % 6 ))]}; d=/dev/shm/d$i; rm -rf $d
taskset -c $((24+4*i))-$((27+4*i)) timeout 110 bin/tarn-lab chaos --drill $k --dir $d --duration 32s --scale 0.015 --compactors 1 --timeline /tmp/t$i.csv > /tmp/o$i 2>&1
{ echo "$k: $(grep -oE 'on time again [0-9.]+ s|[0-9]+ violations' /tmp/o$i | tr '\n' ' ') $(grep -rhE 'lost its seat' $d/logs | grep -oE 'reason="[a-z_]+: [0-9]+ ms, against [0-9]+' | cut -c9- | tr '\n' ' ')"; awk -F, 'NR>7&&NR<26{printf "%s ",$5}' /tmp/t$i.csv; echo; } > /tmp/c$i; rm -rf $d ) & done
wait; cat /tmp/a /tmp/b /tmp/c0 /tmp/c1 | tail -c 1990

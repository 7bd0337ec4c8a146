taskset -c 25-31 timeout 110 python3 bench/slow/rig.py bin --port 3500 --rate 20000 --brokers 6 --seconds 44 4:12:leader:quota 30:12:leader:half > /tmp/b 2>&1 &
i=0; for k in lossy lossy slow-to-store slow-to-catalog capped; do taskset -c $((5*i))-$((5*i+4)) python3 bench/slow/drill.py $k $i > /tmp/c$i 2>&1 & i=$((i+1)); done
wait; cat /tmp/b /tmp/c[0-4] | tail -c 1990

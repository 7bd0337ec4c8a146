#!/usr/bin/env python3
"""Eight kafka-python copiers, while each broker in turn gets SIGTERM and starts again. --control restarts none."""
import os, sys
if "confluent" not in os.environ.get("LAB_PYTHON", ""):
    os.execve(".tools/clients/bin/python", [".tools/clients/bin/python", *sys.argv], os.environ | {"LAB_PYTHON": "confluent"})
import kafka, lab, random, logging, collections
from lab import *
lab.TARN=os.path.abspath(os.environ.get("SERVERS","bin/tarn"))
at={}; n=collections.Counter(); ps={}
def kp(servers,kind):
    def step(s): at[kind]=s,time.time()
    while True:
        try:
            step("init"); ps[kind]=p=kafka.KafkaProducer(bootstrap_servers=servers,transactional_id=kind,client_id=kind); p.init_transactions()
            c=kafka.KafkaConsumer(bootstrap_servers=servers,group_id=kind,client_id=kind+"c",enable_auto_commit=False,auto_offset_reset="earliest",isolation_level="read_committed")
            c.assign([kafka.TopicPartition("in",k) for k in range(2)])
            while True:
                step("poll")
                while not (got:=c.poll(500)): pass
                step("send"); p.begin_transaction()
                for ms in got.values():
                    for m in ms: p.send("out",m.value)
                step("offsets"); p.send_offsets_to_transaction({k:kafka.OffsetAndMetadata(ms[-1].offset+1,"",-1) for k,ms in got.items()},kind)
                step("commit"); p.commit_transaction(); n[kind]+=1
        except Exception as e: say("DIED",kind,at[kind][0],repr(e)[:250]); time.sleep(1)
def play():
    with Cluster(brokers=3) as cl:
        for t in "in","out": Client().create(cl.addresses[0],t,2)
        Prober(cl,"in",0,pause=.2); Prober(cl,"in",1,pause=.2)
        ts={f"kp{i}":background(kp,cl.addresses,f"kp{i}") for i in range(8)}
        time.sleep(10)
        stuck=lambda s:{k:(v[0],round(time.time()-v[1])) for k,v in at.items() if time.time()-v[1]>s}
        for i in range(0 if CONTROL else 3):
            b=cl.brokers[i%3]; say("term" if i<3 else "kill",b); cl.stop(b,how=signal.SIGTERM if i<3 else signal.SIGKILL); time.sleep(3); cl.start(b); cl.await_ready(b); time.sleep(8); say(stuck(6))
        time.sleep(45); s=stuck(40)
        for k in s:
            say(k,"".join(traceback.format_stack(sys._current_frames()[ts[k].ident])[-3:]))
            tm=ps[k]._transaction_manager; say({a:str(b)[:200] for a,b in vars(tm).items() if any(w in a for w in ("state","pending","flight","coordinator","error"))})
        return bool(s),f"{sum(n.values())} commits; stuck: {s}"
main(play)

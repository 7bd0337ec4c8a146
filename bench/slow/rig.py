#!/usr/bin/env python3
import argparse,json,os,random,re,shutil,signal,subprocess,sys,threading,time,urllib.request,csv
p=argparse.ArgumentParser()
p.add_argument('bin');p.add_argument('faults',nargs='*',help='AT:LEN:TARGET:KIND')
for k,v in dict(seconds=30,rate=30000,brokers=9,stores=4,partitions=640,producers=48,port=3000).items(): p.add_argument('--'+k,type=int,default=v)
p.add_argument('--v',action='store_true');p.add_argument('--flags',default='')
a=p.parse_intermixed_args()
d=f'/dev/shm/slow-{a.port}';shutil.rmtree(d,ignore_errors=True);os.makedirs(d)
T=os.path.abspath(a.bin)+'/tarn'
up=subprocess.Popen([T,'up','--dir',d+'/c','--port-base',str(a.port),'--catalogs','3','--no-sql','--brokers',str(a.brokers),'--compactors','1' if a.rate<50000 else '3','--grace','10s','--stores',str(a.stores),'--store-profile','standard','--zones','a,b,c','--broker-flags='+a.flags],stdout=open(d+'/up.log','w'),stderr=subprocess.STDOUT)
def met(n):
    try: t=urllib.request.urlopen(n['admin']+'/metrics',timeout=3).read().decode()
    except Exception: return {}
    return {l.rsplit(' ',1)[0]:float(l.rsplit(' ',1)[1]) for l in t.splitlines() if l.startswith('tarn_')}
def tot(m,k): return sum(v for x,v in m.items() if x.startswith(k))
load=None
try:
    while not os.path.exists(d+'/c/cluster.json'):
        if up.poll() is not None: sys.exit(open(d+'/up.log').read())
        time.sleep(.1)
    nodes=json.load(open(d+'/c/cluster.json'))['nodes']; role=lambda r:[n for n in nodes if n['role']==r]
    load=subprocess.Popen([T,'load','--cluster',d+'/c','--rate',str(a.rate),'--partitions',str(a.partitions),'--producers',str(a.producers),'--duration',f'{a.seconds}s','--retention','60s','--timeline',d+'/tl.csv','--zones','a,b,c'],stdout=open(d+'/load.out','w'),stderr=subprocess.PIPE,text=True)
    for l in load.stderr:
        if 'acked/s' in l: break
    t0=time.time()-2; now=lambda:time.time()-t0
    threading.Thread(target=lambda:[0 for l in load.stderr],daemon=True).start()
    def aff(pid,c):
        for t in os.listdir(f'/proc/{pid}/task'):
            try: os.sched_setaffinity(int(t),c)
            except OSError: pass
    def fault(spec):
        at,ln,tg,kind=spec.split(':');time.sleep(max(0,float(at)-1-now()))
        if tg in('seat','mate'):
            b=role('broker');k='tarn_ingest_records_total';m0=[tot(met(n),k) for n in b];time.sleep(.7);m1=[tot(met(n),k) for n in b]
            n=b[sorted(range(len(b)),key=lambda i:m0[i]-m1[i])[tg=='mate']]
        elif tg=='leader': n=max(role('catalog'),key=lambda n:tot(met(n),'tarn_catalog_member_is_leader'))
        elif tg=='follower': n=min(role('catalog'),key=lambda n:tot(met(n),'tarn_catalog_member_is_leader'))
        else: n=[n for n in nodes if n['name']==tg][0]
        time.sleep(max(0,float(at)-now()));began=now();end=began+float(ln);pid=n['pid'];print(f'{began:.1f} {kind} on',n['name'],time.strftime('%M:%S')+f'{time.time()%1:.1f}'[1:],flush=True)
        def watch():
            while now()<end:
                if n['role']=='catalog' and any(tot(met(o),'tarn_catalog_member_is_leader') for o in role('catalog') if o is not n): return print(f'  another leader after {now()-began:.1f}')
                if n['role']=='broker' and any(v and f'"{n["name"]}"' in k for o in role('broker')[:3] if o is not n for k,v in met(o).items() if k.startswith('tarn_node_avoided')): return print(f'  avoided after {now()-began:.1f}')
                if n['role']=='store': return
                time.sleep(.2)
            print('  never moved')
        threading.Thread(target=watch,daemon=True).start()
        if kind.startswith('delay'):
            urllib.request.urlopen(n['admin']+'/store/delay/'+kind[5:],b'');time.sleep(float(ln));urllib.request.urlopen(n['admin']+'/store/delay/0',b'');return
        all_=os.sched_getaffinity(0);r=random.Random(1);L=lambda:r.uniform(.02,.25);hogs=[]
        if kind in('half','hog'): aff(pid,{min(all_)})
        if kind=='hog': hogs=[subprocess.Popen(['taskset','-c',str(min(all_)),'timeout',ln,'sh','-c','while :; do :; done']) for _ in range(6)]
        while now()<end:
            stop,run={'half':(L(),L()),'forty':(L(),1.5*L()),'quota':(.08,.02),'steal':(.02,.03),'stutter':(.4,.6),'hog':(0,.1)}[kind]
            if stop: os.kill(pid,signal.SIGSTOP);time.sleep(stop);os.kill(pid,signal.SIGCONT)
            time.sleep(run)
        aff(pid,all_)
    ts=[threading.Thread(target=fault,args=(f,)) for f in a.faults];[t.start() for t in ts]
    while now()<a.seconds:
        time.sleep(1)
        if a.v:
            o=[]
            for n in role('broker'):
                m=met(n);g=lambda s:int(1000*m.get('tarn_broker_delay_seconds{signal="%s"}'%s,0))
                o.append(f"{g('cpu')}/{g('pauses')}/{g('store')}/{g('catalog')}n{int(m.get('tarn_broker_noise',0))}" if g('store') else f"n{int(m.get('tarn_broker_noise',0))}")
            print(f'{now():.0f}',*o,flush=True)
    [t.join() for t in ts];load.wait(120)
    rows=list(csv.DictReader(open(d+'/tl.csv')))[:a.seconds]
    print('p99',*[r['p99_ms'] for r in rows])
    print(*[l for l in open(d+'/load.out') if re.match('send to consume|verdict.*viol',l)],sep='',end='')
    os.system(f"grep -rhE 'lost its seat' {d}/c/logs | sed -E 's/.*T..:(..:....).*(broker=.*) for its.*/\\1 \\2/' | sort | head -8")
finally:
    if load and load.poll() is None: load.kill()
    up.terminate();up.wait();shutil.rmtree(d,ignore_errors=True)

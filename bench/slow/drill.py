import csv,glob,json,os,re,shutil,subprocess,sys,time,urllib.request
k,i=sys.argv[1:3];d=f'/dev/shm/d{i}';shutil.rmtree(d,ignore_errors=True)
p=subprocess.Popen(f'timeout 110 bin/tarn-lab chaos --drill {k} --dir {d} --duration 32s --scale 0.015 --compactors 1 --timeline /tmp/t{i}.csv'.split(),stdout=open(f'/tmp/o{i}','w'),stderr=subprocess.STDOUT)
while not os.path.exists(d+'/cluster.json'): time.sleep(.1)
B=[n for n in json.load(open(d+'/cluster.json'))['nodes'] if n['role']=='broker']
def m(n):
    try: t=urllib.request.urlopen(n['admin']+'/metrics',timeout=2).read().decode()
    except Exception: return None
    g=lambda r:sum(map(float,re.findall('^'+r+r'\S* (\S+)$',t,re.M)))
    return [g('tarn_node_share_percent'),g('tarn_kafka_request_seconds_count{request="Produce"'),g('tarn_kafka_request_seconds_count{request="Fetch"'),g('tarn_sequencer_claims_total'),g('tarn_ingest_records_total')]
t0=time.time();v=None;s=''
while time.time()-t0<28 and not v:
    time.sleep(.3);v=next((n for n in B if (m(n) or [1])[0]==0),None)
if v:
    time.sleep(2);a=m(v)
    for _ in range(3):
        time.sleep(2.5);b=m(v)
        if a and b: s+=' '+'/'.join(str(int(y-x)) for x,y in zip(a[1:],b[1:]))
        a=b
p.wait();o=open(f'/tmp/o{i}').read()
L=''.join(open(f).read() for f in glob.glob(d+'/logs/broker*'))
print(k,*re.findall(r'again ([\d.]+ s)',o),s,*re.findall(r'(?:lost its seat|moving its work).*reason="(\w+)',L),*re.findall(r'stock producers.*p99 (\d+)',o))
print(*[int(r['p99_ms'])//100 for r in csv.DictReader(open(f'/tmp/t{i}.csv'))][7:25]);shutil.rmtree(d)

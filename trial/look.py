import sys,time,glob,collections,urllib.request,re
def m():
    t=urllib.request.urlopen('http://'+open('g/nodes').read().split()[0]+'/metrics').read().decode()
    g=lambda p:sum(map(float,re.findall(r'^ringkeep_'+p+r' (\S+)',t,re.M)))
    return [g(r'requests_total.*"ok"}'),g('peer_sent_packets_total'),g('peer_received_packets_total'),g('uplink_bytes_per_second')]
def c():
    d=collections.Counter()
    for p in sys.argv[1:]:
        for t in glob.glob(f'/proc/{p}/task/*'): d[open(t+'/comm').read().strip()]+=int(open(t+'/schedstat').read().split()[0])/1e3
    return d
a,x,t=m(),c(),time.time(); r=[]
for _ in range(10): time.sleep(1); r.append(round(m()[3]/1e6,1))
b,y=m(),c(); n=b[0]-a[0]
print(f'{n/(time.time()-t):.0f}/s out {(b[1]-a[1])/n:.2f} in {(b[2]-a[2])/n:.2f}',r)
print({k:round(v/n,1) for k,v in (y-x).items() if v/n>.2}, 'drops',[l.split()[-1] for l in open('/proc/net/udp') if l.split()[1].startswith('09002C7F') and l.split()[-1]!='0'], open('/proc/loadavg').read()[:6])

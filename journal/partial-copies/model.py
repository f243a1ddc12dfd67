import pickle,collections
pages,ev=pickle.load(open('trace.pk','rb'))
START,FILL,RTT,RATE=4.5,78,.235,110e6/4096
def run(name,written,read,fetch):
    at={}
    hot=set()
    for t,k,p in ev:
        if t<START and (k=='w' and written or k=='src' and read): hot.update(p)
    ready=START+1+len(hot)/RATE
    for p in hot: at[p]=ready
    has=lambda p,t:p>=pages or at.get(p,1e9)<=t or START+FILL*p/pages<=t
    hit=collections.Counter();tot=collections.Counter();base=collections.Counter();wn=collections.Counter();wm=collections.Counter()
    for t,k,ps in ev:
        b=int(t)
        if k=='w' and t>=START:
            m=[p for p in ps if not has(p,t)];wn[b]+=1;wm[b]+=bool(m)
            for p in ps:
                if p in m and p not in at: base[b]+=1
                at[p]=min(at.get(p,1e9),t)
        if k=='src' and read and fetch and t>=START:
            for p in ps: at[p]=min(at.get(p,1e9),t+RTT/2)
        if k=='eu':
            tot[b]+=1;m=[p for p in ps if not has(p,t)]
            if not m and t>=ready: hit[b]+=1
            elif m and fetch and t>=ready: at[m[0]]=min(at.get(m[0],1e9),t+RTT)
    w=lambda a,c,s:sum(a[i] for i in range(s,s+4))/sum(c[i] for i in range(s,s+4))
    print('%-46s hot %4.0f MB'%(name,len(hot)*4096/1e6),' '.join('%3.0f%%'%(100*w(hit,tot,s-2)) for s in(10,20,40,60)),'lost %.0f s'%sum(1-hit[b]/tot[b] for b in range(83)),'| writes lacking a base',' '.join('%3.0f%%'%(100*w(wm,wn,s-2)) for s in(10,20,40,60)),'blocks/s',[base[s] for s in (10,20,40,60)])
run('in order',0,0,0);run('written first',1,0,0);run('written and read first',1,1,0);run('written first, misses fetched',1,0,1);run('also the source pushes what its reader reads',1,1,1)

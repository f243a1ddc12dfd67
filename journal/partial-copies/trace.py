import sqlite3,random,ctypes,os,bisect,itertools,pickle,base64,json
if os.path.exists('q.db'): os.remove('q.db')
db=sqlite3.connect('q.db',isolation_level=None)
db.executescript('pragma journal_mode=off;pragma synchronous=off;pragma cache_size=-1000000;'+open('../../examples/quaystall/schema.sql').read())
N=(8<<30)//4400; cnt=[0]*10001; R=random.Random(1)
rid=lambda:base64.b32encode(R.randbytes(17)).decode()[:26]
def rows():
    for i in range(N):
        s=R.randint(1,10000);cnt[s]+=1
        yield rid(),s,cnt[s],'%016x'%R.getrandbits(64),'trader-%d'%R.randrange(10**6),'2024-01-01','','2024-01-01T10:10:10.123456789Z'
INS='insert into bookings(id,stall,sequence,reference,customer,day,note,created_at) values(?,?,?,?,?,?,?,?)'
db.execute('begin');db.executemany(INS,rows())
db.executemany('insert into stalls values(?,?,?,?)',[(s,'Customs Yard %d'%s,cnt[s],'2024-01-01T10:10:10.123456789Z') for s in range(1,10001)]);db.execute('commit')
pages=db.execute('pragma page_count').fetchone()[0]
sh=ctypes.CDLL('./shim.so');nr=ctypes.c_int.in_dll(sh,'nr');nw=ctypes.c_int.in_dll(sh,'nw');rd=(ctypes.c_long*100000).in_dll(sh,'rd');wr=(ctypes.c_long*100000).in_dll(sh,'wr')
cum=list(itertools.accumulate((10+k)**-1.1 for k in range(10000)))
stall=lambda:bisect.bisect(cum,R.random()*cum[-1])*7919%10000+1
B='''SELECT (SELECT coalesce(max(ticket), 0) FROM bookings), s.*, b.* FROM stalls s LEFT JOIN bookings b ON b.stall = s.id AND b.sequence > s.bookings - 3 WHERE s.id IN (SELECT value FROM json_each(?1)) ORDER BY s.id, b.sequence DESC'''
def fresh(): db.execute('pragma shrink_memory');nr.value=nw.value=0
def read(st): fresh();db.execute(B,(json.dumps(st),)).fetchall();return rd[:nr.value]
ev=[];t=0;n=0
while t<85:
    t+=R.expovariate(5400);u=R.random()*5400
    who=R.random(); who='eu' if who<.05 else 'src' if who<.5 else ''
    if u<1200:
        s=stall();fresh();db.execute('begin');cnt[s]+=1;n+=1
        db.execute('update stalls set bookings=bookings+1,last_booked_at=? where id=?',('2024-01-01T10:10:10.123456789Z',s))
        db.execute(INS,(rid(),s,cnt[s],'run-%d'%n,'trader-%d'%R.randrange(10**6),'2024-01-01','note','2024-01-01T10:10:10.123456789Z'));db.execute('commit')
        ev.append((t,'w',wr[:nw.value]))
        if who and R.random()<.5: ev.append((t,who,read([s])))
    elif who: ev.append((t,who,read([stall() for _ in range(4 if R.random()<.1 else 1)])))
pickle.dump((pages,ev),open('trace.pk','wb'));print(pages,len(ev),sum(len(e[2]) for e in ev if e[1]=='eu')/sum(e[1]=='eu' for e in ev))
os.remove('q.db')

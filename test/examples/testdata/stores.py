# Keeps one number in several places, in the way that STORE names. POST adds one and answers with the sum,
# and GET answers with what each place holds. No lone instance ever shows two different numbers.
import fcntl, http.server, mmap, os, shutil, signal, sqlite3, sys, threading

STORE, *OPTIONS = os.environ["STORE"].split()
os.chdir("/data")
mutex = threading.RLock()


def put(path, n):
    with open(path, "w") as f:
        f.write(str(n))


def get(path):
    with open(path) as f:
        return int(f.read())


class SQLite:
    def __init__(self):
        self.kept = self.connect()
        if not self.kept.execute("SELECT 1 FROM sqlite_master").fetchall():
            self.kept.executescript("BEGIN; CREATE TABLE t (n, pad); INSERT INTO t VALUES" + ",".join(["(0, '')"] * 6) + "; COMMIT")

    def connect(self):
        db = sqlite3.connect("app.db", isolation_level=None, check_same_thread=False, timeout=20)
        db.executescript(f"PRAGMA journal_mode={OPTIONS[0]}; PRAGMA cache_size=4; PRAGMA mmap_size={2**24 * ('mmap' in OPTIONS)}")
        return db

    def db(self):
        return self.connect() if "reopen" in OPTIONS else self.kept

    def read(self):
        return [n for n, in self.db().execute("SELECT n FROM t")]

    def change(self, db, halfWay=lambda: None):
        db.execute("BEGIN IMMEDIATE")
        db.execute("UPDATE t SET n = n + 1, pad = randomblob(abs(random()) % 30000) WHERE rowid <= 3")
        halfWay()
        db.execute("UPDATE t SET n = n + 1, pad = randomblob(abs(random()) % 30000) WHERE rowid > 3")
        db.execute("COMMIT")

    def add(self):
        db = self.db()
        self.change(db)
        n = self.read()[0]
        if n % 7 == 0:
            db.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE)")
        if "killed" in OPTIONS and n % 5 == 0:  # A worker leaves half of a transaction.
            if os.fork() == 0:
                os.execv(sys.executable, sys.orig_argv + ["die"])
            os.wait()
        return n


class Names:
    """Builds each state in a new directory, and switches to it by a symbolic link. The rest is derived from that."""

    def __init__(self):
        if not os.path.lexists("current"):
            self.publish(0)

    def publish(self, n):
        shutil.rmtree(f"v{n}", ignore_errors=True)
        os.makedirs(f"v{n}.tmp/list", exist_ok=True)
        os.rename(f"v{n}.tmp", f"v{n}")
        put(f"v{n}/text", n)
        os.link(f"v{n}/text", f"v{n}/link")
        os.utime(f"v{n}/link", (n, n))
        put(f"v{n}/list/{n}", "")
        os.truncate(f"v{n}/list/{n}", n)
        if os.path.lexists("next"):
            os.remove("next")
        os.symlink(f"v{n}", "next")
        os.rename("next", "current")
        shutil.rmtree(f"v{n - 1}", ignore_errors=True)

    def read(self):
        name, = os.listdir("current/list")
        text = os.stat("current/text")
        return [get("current/text"), get("current/link"), int(name), os.stat("current/list/" + name).st_size, int(text.st_mtime) + text.st_nlink - 2]

    def add(self):
        self.publish(n := self.read()[0] + 1)
        return n


class Inside(Names):
    """Has the newest of those directories as its working directory, or holds it with O_PATH, so a live reader cannot follow it."""

    def __init__(self):
        super().__init__()
        self.enter()

    def enter(self):
        if "cwd" in OPTIONS:
            os.chdir("current")
        self.dir = None if "cwd" in OPTIONS else os.open("current", os.O_PATH)

    def read(self):
        return [os.stat("text", dir_fd=self.dir).st_mtime_ns // 10**9]

    def add(self):
        n = self.read()[0] + 1
        os.chdir("/data")
        self.publish(n)
        self.enter()
        return n


class Mapped:
    """Keeps a file mapped for good, and stores the number into one of two pages before it points to that."""

    def __init__(self):
        self.file = os.open("map", os.O_RDWR | os.O_CREAT)
        if os.fstat(self.file).st_size == 0:
            os.ftruncate(self.file, 3 * 4096)
        self.words = memoryview(mmap.mmap(self.file, 0)).cast("q")

    def read(self):
        n = self.words[0]
        at = 512 * (1 + n % 2)
        return [n, self.words[at], int.from_bytes(os.pread(self.file, 8, 8 * at), sys.byteorder)]

    def add(self):
        fcntl.lockf(self.file, fcntl.LOCK_EX)
        n = self.words[0] + 1
        self.words[512 * (1 + n % 2)] = n
        self.words[0] = n
        fcntl.lockf(self.file, fcntl.LOCK_UN)
        return n


class Handler(http.server.BaseHTTPRequestHandler):
    def answer(self, work):
        try:
            with mutex:
                status, text = 200, " ".join(map(str, work()))
        except Exception as e:
            status, text = 500, repr(e)
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        self.answer(store.read)

    def do_POST(self):
        self.answer(lambda: [store.add()])

    def log_message(self, *_):
        pass


store = {"sqlite": SQLite, "names": Names, "inside": Inside, "mapped": Mapped}[STORE]()
if sys.argv[-1] == "die":
    store.change(store.kept, lambda: os.kill(os.getpid(), signal.SIGKILL))
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()

// The app is the tenant of every scenario. It keeps to the terms of the promises: it speaks HTTP,
// recovers from kill -9, gives the kernel its data before it answers, and keeps no cache.
//
//	app serve PORT       the server
//	app script           starts the server again whenever it dies, as a shell loop would
//	app supervisor       does that too, and answers for it as a reverse proxy
//	app prefork          does that too, and keeps the listening socket open meanwhile
//	app proxy            only the proxy, for a server that is a sidecar
//	app tally            the proxy, which also notes each write in a directory of its own, before and after
//	app sloppy           the server, behind an HTTP implementation that frames some answers wrongly
//	app append FILE      adds its input to a file
//	app toil HOW         a long job, which writes a file at its end
//	app job              a scheduled job
//	app migrate NAME     a job for a deploy, which notes each of its runs
//	app call ATTEMPT ORDER   makes a write through the server, and prints the view
//
// RELEASE numbers the release, LOCKS=1 guards the files with flock, and BAD=1 makes a release
// that spoils the data and exits. VISITS=1 has reads store into a mapped file, CACHE=1 has them answer
// from memory, PIDFILE=1 needs a write to start, FAREWELL=1 makes one at SIGTERM, and SECRET is printed.
// SPLIT=1 keeps the log in a second directory, and DAWDLE=1 rests in the middle of each write on a WebSocket.
// MEANS=1 adds to the log by each of [means] in turn, and POSE=1 tries to pass every answer off as Driftwell's.
// SLOW_START=1 rests for a second before the first look at the state.
// LINES=PORT also serves [store.serveLines] there.
// SYNC lists some of [chain.SyncMeans], which take turns before a change is shown.
// ATTRIBUTE=1 keeps the count in an extended attribute.
// OUTSIDE=1 makes a telling write call [chain.Outside], in place of another service.
// KEEP_OPEN=1 opens the log only once, as a database does. No other write passes through the write log.
package main

import (
	"crypto/rand"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
)

const (
	frontPort    = "8080"
	backPort     = "8081"
	inherited    = "inherited" // in place of a port: the first of the files that the server is given
	sloppy       = "sloppy"    // in place of a port: the front one, served by [serveSloppily]
	restartDelay = 500 * time.Millisecond
)

func main() {
	switch os.Args[1] {
	case "serve":
		log.Fatal(serve(os.Args[2]))
	case "sloppy":
		log.Fatal(serve(sloppy))
	case "script":
		keepRunning(frontPort)
	case "prefork":
		listener := must(net.Listen("tcp", ":"+frontPort))
		keepRunning(inherited, must(listener.(*net.TCPListener).File()))
	case "supervisor":
		go keepRunning(backPort)
		log.Fatal(proxy())
	case "proxy":
		log.Fatal(proxy())
	case "tally":
		log.Fatal(http.ListenAndServe(":"+frontPort, tally(backend())))
	case "append":
		must(io.Copy(must(os.OpenFile(os.Args[2], os.O_WRONLY|os.O_APPEND, 0)), os.Stdin))
	case "toil":
		toil(os.Args[2])
	case "job":
		job()
	case "migrate":
		migrate(os.Args[2])
	case "call":
		if err := call(os.Args[2], os.Args[3]); err != nil {
			log.Fatal(err)
		}
	}
}

func serve(port string) error {
	release, _ := strconv.Atoi(os.Getenv("RELEASE"))
	s := &store{dir: "/data", release: release, locks: os.Getenv("LOCKS") != "", split: os.Getenv("SPLIT") != "", means: means[:1]}
	if os.Getenv("MEANS") != "" {
		s.means = means
	}
	if os.Getenv("KEEP_OPEN") != "" {
		open := sync.OnceValue(func() *os.File { return must(os.OpenFile(s.path("log"), os.O_WRONLY, 0)) })
		s.means = []func(string, int64, []byte){func(_ string, end int64, entry []byte) { must(open().WriteAt(entry, end)) }}
	}
	s.syncs, s.countsInAttribute = strings.Fields(os.Getenv("SYNC")), os.Getenv("ATTRIBUTE") != ""
	if os.Getenv("SLOW_START") != "" {
		time.Sleep(time.Second)
	}
	if err := s.recover(); err != nil {
		return err
	}
	if len(s.syncs) > 0 { // The last server may have died just before its sync.
		s.syncBy("fsync")
	}
	if os.Getenv("BAD") != "" {
		s.add(chain.BadRelease, chain.BadRelease, func() {})
		time.Sleep(100 * time.Millisecond) // long enough for a cut
		return errors.New("the migration failed")
	}
	if os.Getenv("VISITS") != "" {
		s.visits = s.mapCounter("visits")
	}
	if os.Getenv("CACHE") != "" {
		view := s.view()
		s.cache.Store(&view)
	}
	if os.Getenv("PIDFILE") != "" {
		_ = os.Remove(s.path("pid"))
		check(os.WriteFile(s.path("pid"), []byte(time.Now().String()), 0o644))
	}
	if os.Getenv("FAREWELL") != "" {
		go func() {
			stop := make(chan os.Signal, 1)
			signal.Notify(stop, syscall.SIGTERM)
			<-stop
			s.add(chain.Farewell+rand.Text(), chain.SideEffect, func() { time.Sleep(200 * time.Millisecond) })
			os.Exit(0)
		}()
	}
	if secret := os.Getenv("SECRET"); secret != "" {
		log.Print("the secret is ", secret)
	}
	if lines := os.Getenv("LINES"); lines != "" {
		listener := must(net.Listen("tcp", ":"+lines))
		go func() {
			for {
				go s.serveLines(must(listener.Accept()))
			}
		}()
	}
	if port == sloppy {
		return serveSloppily(must(net.Listen("tcp", ":"+frontPort)), routes(s))
	}
	if port == inherited {
		return http.Serve(must(net.FileListener(os.NewFile(3, port))), routes(s))
	}
	server := http.Server{Addr: ":" + port, Handler: routes(s), Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return server.ListenAndServe()
}

func keepRunning(port string, files ...*os.File) {
	for {
		server := exec.Command(os.Args[0], "serve", port)
		server.Stderr, server.ExtraFiles = os.Stderr, files
		log.Print("the server ended: ", server.Run())
		time.Sleep(restartDelay)
	}
}

func proxy() error { return http.ListenAndServe(":"+frontPort, backend()) }

func backend() *httputil.ReverseProxy {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: "127.0.0.1:" + backPort})
		},
		Transport: &http.Transport{DisableKeepAlives: true}, // so that it never sends a request twice
	}
}

// tally adds a write's attempt to /front/sent before the server gets it, and to /front/done once the server has made it.
func tally(server *httputil.ReverseProxy) http.Handler {
	note := func(name, attempt string) {
		f := must(os.OpenFile("/front/"+name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644))
		must(f.WriteString(attempt + "\n"))
		check(f.Close())
	}
	server.ModifyResponse = func(resp *http.Response) error {
		if attempt := resp.Header.Get(chain.HeaderRanAs); attempt != "" {
			note("done", attempt)
		}
		return nil
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			note("sent", r.Header.Get(chain.HeaderAttempt))
		}
		server.ServeHTTP(w, r)
	})
}

func call(attempt, order string) error {
	req, err := http.NewRequest("POST", "http://127.0.0.1:"+frontPort+"/write", strings.NewReader(order))
	if err != nil {
		return err
	}
	req.Header.Set(chain.HeaderAttempt, attempt)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	_, err = io.Copy(os.Stdout, resp.Body)
	return err
}

package browser

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/driftwell/driftwell/internal/testkit"
)

// A Page is what tests can do with a tab of either browser.
type Page interface {
	// Visit loads a URL, as if it had been typed.
	Visit(url string)
	// Resolve returns the value of a JavaScript expression as a string, once any promise that it gives has settled.
	Resolve(expression string) string
}

// InBoth runs a test in Chromium and in Firefox. Both take any certificate.
func InBoth(t *testing.T, test func(*testing.T, Page)) {
	t.Run("Chromium", func(t *testing.T) { t.Parallel(); test(t, Open(t, "about:blank")) })
	t.Run("Firefox", func(t *testing.T) { t.Parallel(); test(t, openFirefox(t)) })
}

// firefox is driven by WebDriver BiDi.
type firefox struct {
	t      testing.TB
	socket *websocket.Conn
	tab    string
}

type object = map[string]any

// reply has the fields of all the results that are used.
type reply struct {
	Context          string
	Result           struct{ Value string }
	ExceptionDetails *struct{ Text string }
}

func openFirefox(t testing.TB) *firefox {
	t.Helper()
	profile := t.TempDir()
	// Without DNS it can reach no other machine. It resolves *.localhost by itself.
	preferences := `user_pref("network.dns.disabled", true);`
	if err := os.WriteFile(filepath.Join(profile, "user.js"), []byte(preferences), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("firefox-esr", "--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "HOME="+profile), &syscall.SysProcAttr{Setpgid: true}
	log := testkit.Must(cmd.StderrPipe())
	if err := cmd.Start(); err != nil {
		t.Fatalf("start Firefox, which scripts/setup installs: %v", err)
	}
	addresses := make(chan string, 1)
	go findAddress(log, addresses)
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		<-addresses // It is closed when the last of the processes has gone.
		_ = cmd.Wait()
	})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	socket, _, err := websocket.Dial(ctx, <-addresses+"/session", nil)
	if err != nil {
		t.Fatalf("connect to Firefox: %v", err)
	}
	t.Cleanup(func() { _ = socket.CloseNow() })
	f := &firefox{t: t, socket: socket}
	f.call("session.new", object{"capabilities": object{"alwaysMatch": object{"acceptInsecureCerts": true}}})
	f.tab = f.call("browsingContext.create", object{"type": "tab"}).Context
	return f
}

func findAddress(log io.Reader, found chan<- string) {
	defer close(found)
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if address, ok := strings.CutPrefix(lines.Text(), "WebDriver BiDi listening on "); ok {
			found <- address
		}
	}
}

func (f *firefox) call(method string, params object) reply {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	var response struct {
		Error, Message string
		Result         reply
	}
	err := wsjson.Write(ctx, f.socket, object{"id": 1, "method": method, "params": params})
	if err == nil {
		err = wsjson.Read(ctx, f.socket, &response)
	}
	if err != nil || response.Error != "" || response.Result.ExceptionDetails != nil {
		f.t.Fatalf("%s %v: %v %s %v", method, params, err, response.Message, response.Result.ExceptionDetails)
	}
	return response.Result
}

func (f *firefox) Visit(url string) {
	f.call("browsingContext.navigate", object{"context": f.tab, "url": url, "wait": "complete"})
}

func (f *firefox) Resolve(expression string) string {
	params := object{"expression": settled(expression), "target": object{"context": f.tab}, "awaitPromise": true}
	return f.call("script.evaluate", params).Result.Value
}

func settled(expression string) string { return "Promise.resolve(" + expression + ").then(String)" }

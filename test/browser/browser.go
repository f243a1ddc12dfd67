// Package browser drives a real Chromium or Firefox for tests. Every method fails its test
// on an error, and the browser ends with the test.
package browser

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

const (
	// patience bounds every wait. It is long because tests assert behaviour, not speed.
	patience     = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// Tab is a browser with one tab.
type Tab struct {
	t   testing.TB
	ctx context.Context

	mu     sync.Mutex
	errors []string
}

// Open starts a browser at url. If the test fails, a screenshot is kept under
// $DRIFTWELL_KEEP if that is set.
func Open(t testing.TB, url string) *Tab {
	t.Helper()
	// Tests run as root, for whom Chromium has no sandbox. The rule keeps it from reaching any other machine.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE *.localhost"),
		chromedp.Flag("ignore-certificate-errors", true))
	allocator, endBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, endTab := chromedp.NewContext(allocator)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1440, 900)); err != nil {
		// Closing a browser that never started, as the cleanup does, would wait for ever.
		endTab()
		endBrowser()
		t.Fatalf("start Chromium, which scripts/setup installs: %v", err)
	}
	tab := &Tab{t: t, ctx: ctx}
	var listening sync.WaitGroup
	t.Cleanup(func() {
		if t.Failed() {
			tab.Keep("failure")
		}
		// A browser that is only killed leaves files behind.
		closing, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_ = chromedp.Cancel(closing)
		endTab()
		endBrowser()
		listening.Wait()
	})
	console := chromedp.Console(ctx)
	listening.Go(func() {
		for message, err := range console {
			if err != nil {
				return
			}
			tab.mu.Lock()
			tab.errors = append(tab.errors, fmt.Sprint(message))
			tab.mu.Unlock()
		}
	})
	tab.Do(chromedp.Navigate(url))
	return tab
}

// Do takes some steps.
func (tab *Tab) Do(steps ...chromedp.Action[chromedp.Void]) {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		tab.t.Fatal(err)
	}
}

// Eval returns the value of a JavaScript expression, as a string.
func (tab *Tab) Eval(expression string) string {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, patience)
	defer cancel()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil {
		tab.t.Fatalf("%s: %v", expression, err)
	}
	return value
}

// Visit implements [Page].
func (tab *Tab) Visit(url string) { tab.Do(chromedp.Navigate(url)) }

// Follow goes to a URL as a link on the page would, and returns once the new page has loaded.
func (tab *Tab) Follow(url string) {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, patience)
	defer cancel()
	follow := chromedp.Evaluate[string](fmt.Sprintf("location.href = %q", url))
	anyLoad := func(page.EventLoadEventFired) bool { return true }
	if _, err := chromedp.Run(ctx, chromedp.WaitEvent(page.LoadEventFired, anyLoad, follow)); err != nil {
		tab.t.Fatalf("%s: %v", url, err)
	}
}

// OnEachPage runs a script in every later page, before the page's own.
func (tab *Tab) OnEachPage(script string) {
	tab.Do(command(page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}))
}

// EmptyCache leaves the cookies alone.
func (tab *Tab) EmptyCache() { tab.Do(command(network.ClearBrowserCache, cdp.Empty{})) }

func command[Params, Result any](c cdp.Command[Params, Result], params Params) chromedp.Action[chromedp.Void] {
	return chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		_, err := cdp.Call(ctx, target, c, params)
		return err
	})
}

// Resolve implements [Page].
func (tab *Tab) Resolve(expression string) string {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, patience)
	defer cancel()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[string](settled(expression), chromedp.EvalAwaitPromise))
	if err != nil {
		tab.t.Fatalf("%s: %v", expression, err)
	}
	return value
}

// Await waits for an element that matches a CSS selector, is not hidden, and has the text in it.
func (tab *Tab) Await(selector, text string) {
	tab.t.Helper()
	expression := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((e) => !e.closest("[hidden]")).map((e) => "<" + e.textContent + ">")`, selector)
	deadline := time.Now().Add(patience)
	for tick := time.Tick(pollInterval); ; <-tick {
		found := tab.Eval(expression)
		if found != "" && strings.Contains(found, text) {
			return
		}
		if time.Now().After(deadline) {
			tab.t.Fatalf("waited %v for %q in %s, and found %q; the console has %q", patience, text, selector, found, tab.Console())
		}
	}
}

// Console returns all that the page has logged: exceptions, failed loads and breaches of its policy.
func (tab *Tab) Console() []string {
	tab.mu.Lock()
	defer tab.mu.Unlock()
	return tab.errors
}

// Keep saves a screenshot under $DRIFTWELL_KEEP, if that is set.
func (tab *Tab) Keep(name string) {
	root := os.Getenv("DRIFTWELL_KEEP")
	if root == "" {
		return
	}
	ctx, cancel := context.WithTimeout(tab.ctx, patience)
	defer cancel()
	dir := filepath.Join(root, tab.t.Name())
	picture, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.MkdirAll(dir, 0o755)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644)
	}
	if err != nil {
		tab.t.Logf("keeping a screenshot: %v", err)
	}
}

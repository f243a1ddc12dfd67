package gateway

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACallsBodyDecidesWhetherItIsARead(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		declared := *w.svc.Spec
		declared.Reads = []spec.Read{{Match: "POST /rpc", Consistency: "linearizable", JSONRPC: []string{"get", "list"}}}
		w.svc.Spec, w.svc.Router = &declared, testkit.Must(declared.Router())
		var outdated *exchange.Refused
		var isWrite bool
		var arrived string
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if outdated != nil && req.Release < outdated.Release {
				return nil, outdated
			}
			isWrite, arrived = req.Write, string(testkit.Must(req.Body.Bytes()))
			return primaryAt("a", 50)(ctx, req)
		})
		expectWrite := func(want bool, path, method string, header ...string) {
			t.Helper()
			body := `{"method":"` + method + `"}`
			r := request("POST", path, body, append(header, "Content-Type", "application/json")...)
			r.ContentLength = -1
			expect(t, w.do(r), 200, "")
			if isWrite != want || arrived != body {
				t.Errorf("%s %s %q arrived as %q, and is a write: %t", path, body, header, arrived, isWrite)
			}
		}
		expectWrite(false, "/rpc", "get")
		expectWrite(true, "/rpc", "set")
		expectWrite(true, "/other", "get")
		expectWrite(true, "/other/../rpc", "get")
		expectWrite(true, "/rpc", "get", "X-HTTP-Method-Override", "DELETE")

		release := func(methods ...string) {
			next := declared
			next.Reads = []spec.Read{{Match: "POST /rpc", Consistency: "linearizable", JSONRPC: methods}}
			number := w.svc.Release + 1
			if outdated != nil {
				number = outdated.Release + 1
			}
			encoded := string(testkit.Must(json.Marshal(next)))
			outdated = &exchange.Refused{Code: exchange.Outdated, Release: number, Spec: encoded}
		}
		release("get", "list", "find")
		expectWrite(false, "/rpc", "get")
		release("list")
		expectWrite(true, "/rpc", "get")
	})
}

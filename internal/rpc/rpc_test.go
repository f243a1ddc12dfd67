package rpc_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/rpc"
	"github.com/driftwell/driftwell/internal/testkit"
)

var reads = rpc.Reads{GraphQL: true, Methods: []string{"get", "list"}}

func post(target, body string, header ...string) *http.Request {
	r := httptest.NewRequest(http.MethodPost, target, strings.NewReader(body))
	r.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	return r
}

func query(text string) string { return `{"query":` + string(testkit.Must(json.Marshal(text))) + `}` }

var bodies = map[string]bool{
	query(`{ a }`): true,
	query("query Q($n: Int = 1) {\r\n a(n: $n) { ...F } } fragment F on A { b }"): true,
	query(`query mutation { mutation { a } }`):                                    true,
	query(`{ subscription(s: """x""") } # a comment`):                             true,
	` [` + query(`{a}`) + `,` + query(`{b}`) + `]`:                                true,
	`{"query":"{a}","variables":{"query":"mutation{a}"},"operationName":null}`:    true,
	`{"query":"{a}","extensions":{"clientLibrary":{"name":"x"}}}`:                 true,
	`{"jsonrpc":"2.0","method":"get","params":{"method":"set"},"id":1}`:           true,
	`[{"method":"get"},{"method":"li\u0073t"}]`:                                   true,

	query(`mutation { a }`):                                              false,
	query(`subscription { a }`):                                          false,
	query(`query Q { a } mutation M { b }`):                              false,
	query("{ a } #\u2028mutation M { b }"):                               false,
	query("{ a(s: #\r\"\"\"\n1) } mutation M { b } # \"\"\") }"):         false,
	query(`{ a(s: ["""x""""]) } mutation M { b } # "]) }`):               false,
	query(`query A { a(s: ["""x"]) } mutation B { b(s: ["y"""]) }`):      false,
	query(`query A { a(s: "\") } mutation B { b } #") }`):                false,
	query(`query A { a(s: ["""x"]) } \u006dutation B { b(s: ["y"""]) }`): false,
	query(`{ a } # mutation { a }`):                                      false,
	query(`fragment F on A { b }`):                                       false,
	query(`{ a`):                                                         false,
	query(strings.Repeat("{a", 6000) + strings.Repeat("}", 6000)):        false,
	query(`{a}` + strings.Repeat(" ", rpc.MaxBodyBytes)):                 false,
	`[` + query(`{a}`) + `,` + query(`mutation{b}`) + `]`:                false,
	`{"query":"\u006dutation{a}"}`:                                       false,
	`{"query":"mutation{a}","query":"{a}"}`:                              false,
	`{"query":"{a}","\u0071uery":"mutation{a}"}`:                         false,
	`{"query":"{a}","Query":"mutation{a}"}`:                              false,
	`{"query":"{a}","documentId":"7"}`:                                   false,
	`{"query":"{a}","extensions":{"persistedQuery":{"version":1}}}`:      false,
	`{"query":"{a}","_method":"DELETE"}`:                                 false,
	`{"query":"{a}"}{"query":"mutation{a}"}`:                             false,
	`{"query":"{a}","method":"get"}`:                                     false,
	`{"method":"set"}`:                                                   false,
	`{"method":"Get"}`:                                                   false,
	`{"method":"get","METHOD":"set"}`:                                    false,
	`[{"method":"get"},{"method":"set"}]`:                                false,
	`[{"method":"get"},[{"method":"set"}]]`:                              false,
	"{\"method\":\"get\",\"params\":\"\xbf\\\",\\\"method\\\":\\\"\"}":   false,
	`[]`: false, `[null]`: false, `null`: false, `{}`: false,
}

func TestOnlyABodyWithOneMeaningIsARead(t *testing.T) {
	for body, want := range bodies {
		if got := reads.Cover(post("/", body), []byte(body)); got != want {
			t.Errorf("%.100q is a read: %t", body, got)
		}
	}
	for body, others := range map[string]rpc.Reads{
		query(`{a}`): {Methods: reads.Methods}, `{"method":"get"}`: {GraphQL: true},
	} {
		if others.Cover(post("/", body), []byte(body)) {
			t.Errorf("%s is a read by %+v", body, others)
		}
	}
}

func TestAHeadThatCouldChangeTheBodysMeaningMakesAWrite(t *testing.T) {
	body := query(`{a}`)
	twice := post("/", body)
	twice.Header.Add("Content-Type", "application/x-www-form-urlencoded")
	for r, want := range map[*http.Request]bool{
		post("/", body, "Content-Type", "Application/JSON; charset=UTF-8"):   true,
		post("/", body, "Content-Type", "application/json; charset=utf-7"):   false,
		post("/", body, "Content-Type", "application/x-www-form-urlencoded"): false,
		post("/", body, "Content-Encoding", "gzip"):                          false,
		post("/?query=mutation{a}", body):                                    false,
		twice:                                                                false,
	} {
		if got := reads.Cover(r, []byte(body)); got != want {
			t.Errorf("%s with %v is a read: %t", r.URL, r.Header, got)
		}
	}
	for text, want := range map[string]bool{`{a}`: true, `mutation{a}`: false} {
		if got := reads.Cover(post("/", text, "Content-Type", "application/graphql"), []byte(text)); got != want {
			t.Errorf("the bare document %s is a read: %t", text, got)
		}
	}
}

// The standard library stands for a server that ignores case, and lets the last of two members win.
func FuzzALaxParserFindsNoOtherMethod(f *testing.F) {
	for body := range bodies {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		r, isRead := post("/", string(body)), false
		testkit.Cost{CPU: time.Second, AllocatedBytes: 64 << 20}.Bound(t, func() { isRead = reads.Cover(r, body) })
		var calls []struct{ Method string }
		if isRead && json.Unmarshal(body, &calls) != nil {
			testkit.Check(t, json.Unmarshal([]byte("["+string(body)+"]"), &calls))
		}
		for _, call := range calls {
			if call.Method != "" && call.Method != "get" && call.Method != "list" {
				t.Errorf("%q calls %s", body, call.Method)
			}
		}
	})
}

func BenchmarkCover(b *testing.B) {
	for name, fields := range map[string]int{"small": 10, "large": 1000} {
		body := []byte(query("{" + strings.Repeat("order(id: 7) { name } ", fields) + "}"))
		r := post("/", string(body))
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				if !reads.Cover(r, body) {
					b.Fatal("it is no read")
				}
			}
		})
	}
}

package rules

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/grpc"
	"github.com/driftwell/driftwell/test/promises/record"
)

func isCall(a *attempt) bool { return a.Kind == record.Call }

func isSavedCall(a *attempt) bool { return isCall(a) && a.Saved() }

// HearersReply returns the view with which the [chain.Hearer] answered a write's second call. It is empty if none did.
func HearersReply(a *attempt) (view chain.View) {
	if a.Shape == chain.Telling && a.Saved() {
		_ = json.NewDecoder(strings.NewReader(a.Body)).Decode(&view)
	}
	return view
}

// callRules are about gRPC, and about calls from one service to another.
var callRules = []Rule{{
	Name: "a sound gateway ends a gRPC call with OK after its reply, or else with UNAVAILABLE and a code", Promise: 140,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(isCall) {
			switch a.CallStatus {
			case "":
				v.Judge(a.Failure == "" || a.Failure == record.ClientLeft || h.Struck(a), "(%v) broke off", a)
			case grpc.OK:
				v.Judge(hasView(a) && a.Code == "", "(%v) looks whole", a)
			default:
				v.Judge(a.CallStatus == grpc.Unavailable && statuses[a.Code] != nil, "(%v)", a)
			}
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(isCall, func(a *attempt) { a.CallStatus, a.View = grpc.OK, nil })
	},
}, {
	Name: "a gRPC call that ends with any code but outcome-unknown has no effect", Promise: 140, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return isCall(a) && a.Code != "" }) {
			v.Judge(a.Code == "outcome-unknown" || !h.ran[a.ID], "(%v) is entry %d", a, h.place[a.Write])
		}
	},
	Plant: func(h *History) bool { return h.spoil(isSavedCall, func(a *attempt) { a.Code = "unavailable" }) },
}, {
	Name: "another service hears of no state that is later lost", Promise: 154, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, heard := range h.Heard {
			if at := h.place[heard.Write]; heard.Attempt != chain.Begins {
				isKept := at > 0 && heard.Attempt == chain.Place(at, h.Log[at-1].Hash)
				v.Judge(isKept, "it heard of %s as %s, which is entry %d", heard.Write, heard.Attempt, at)
			}
		}
	},
	Plant: func(h *History) bool {
		h.Heard = append(h.Heard, chain.Entry{Write: "planted", Attempt: chain.Place(1, "another")})
		return true
	},
}, {
	Name: "a write of which another service has heard never runs again", Promise: 154,
	Check: func(h *History, v *Verdict) {
		begun := map[string]bool{}
		for _, heard := range h.Heard {
			if heard.Attempt == chain.Begins {
				v.Judge(!begun[heard.Write], "it heard %s begin twice", heard.Write)
				begun[heard.Write] = true
			}
		}
	},
	Plant: func(h *History) bool {
		h.Heard = append(h.Heard, slices.Repeat([]chain.Entry{{Write: "planted", Attempt: chain.Begins}}, 2)...)
		return true
	},
}, {
	Name: "a private call that got its reply is in the other service's final log", Promise: 1,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.Attempts {
			if reply := HearersReply(a); reply.Length > 0 && h.Heard != nil {
				isKept := reply.Length <= len(h.Heard) && h.Heard[reply.Length-1].Hash == reply.Hash
				v.Judge(isKept && h.Heard[reply.Length-1].Write == a.Write, "(%v) got %+v", a, reply)
			}
		}
	},
	Plant: func(h *History) bool {
		return h.Heard != nil && h.spoil(func(a *attempt) bool { return HearersReply(a).Length > 0 }, func(a *attempt) {
			h.Heard = h.Heard[:HearersReply(a).Length-1]
		})
	},
}}

package rules

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/record"
)

type attempt = record.Attempt

func hasView(a *attempt) bool { return a.View != nil }

func isSaved(a *attempt) bool { return a.Saved() }

func isWrite(a *attempt) bool { return a.Kind == record.Write }

func isFirstAnswer(a *attempt) bool { return isWrite(a) && a.Saved() && !a.Replayed }

func isQueued(a *attempt) bool { return isWrite(a) && a.Queued }

func isTheft(a *attempt) bool { return a.Kind == record.Theft && a.Status != 0 }

func isReadAt(level string) func(*attempt) bool {
	return func(a *attempt) bool { return a.Kind == record.Read && a.Level == level && hasView(a) }
}

func isBackup(a *attempt) bool { return a.Kind == record.Backup }

// wasTold matches the attempts of a write's own caller that got one of the codes. A WebSocket's
// handshake can get them too, but it is not a write of the app's.
func wasTold(codes ...string) func(*attempt) bool {
	return func(a *attempt) bool {
		return a.Write != "" && a.Kind != record.Theft && slices.Contains(codes, a.Code)
	}
}

func showNothing(a *attempt) { a.View = &chain.View{Hash: chain.Origin} }

// tell turns an attempt's answer into one of Driftwell's errors.
func tell(code string) func(*attempt) {
	return func(a *attempt) { a.Status, a.Code, a.View = statuses[code][0], code, nil }
}

func (h *History) isPrefix(v *chain.View) bool {
	return v.Length == 0 && v.Hash == chain.Origin || v.Length > 0 && v.Length <= len(h.Log) && h.Log[v.Length-1].Hash == v.Hash
}

// lose takes a write out of the log.
func (h *History) lose(write string) {
	h.Log = slices.DeleteFunc(h.Log, func(e chain.Entry) bool { return e.Write == write })
}

// isFresh checks that each of the reads shows all that any of the earlier attempts had shown by lag before it began.
func isFresh(v *Verdict, reads, earlier []*attempt, lag time.Duration) {
	longest := longestBy(earlier)
	for _, a := range reads {
		if before := longest(a.Start - lag); before != nil {
			v.Judge(a.View.Length >= before.View.Length, "(%v) misses (%v)", a, before)
		}
	}
}

// firstSent gives the time of each write's first attempt.
func (h *History) firstSent() map[string]time.Duration {
	first := map[string]time.Duration{}
	for _, a := range h.Attempts {
		if at, ok := first[a.Write]; !ok || a.Start < at {
			first[a.Write] = a.Start
		}
	}
	return first
}

func groupBy(attempts []*attempt, key func(*attempt) string) map[string][]*attempt {
	groups := map[string][]*attempt{}
	for _, a := range attempts {
		groups[key(a)] = append(groups[key(a)], a)
	}
	return groups
}

func (h *History) answersByWrite() map[string][]*attempt {
	answered := h.where(func(a *attempt) bool { return (isWrite(a) || a.Kind == record.Lookup) && a.FromApp() })
	return groupBy(answered, func(a *attempt) string { return a.Write })
}

// statuses are those that each of Driftwell's codes may come with.
var statuses = map[string][]int{
	"unavailable": {503}, "overloaded": {503}, "full": {503}, "app-failed": {503}, "client-left": {503},
	"outcome-unknown": {504}, "in-doubt": {409}, "answer-gone": {409}, "expired": {409}, "key-reused": {422, 409},
	"unknown-request": {404}, "no-answer": {409}, "caller-changed": {409}, "unknown-instance": {404},
	"stopped": {503},
}

// All are the rules.
var All = slices.Concat(requestRules, callRules, jobRules)

var requestRules = []Rule{{
	Name: "a saved write is in the final log, where it was said to be", Promise: 1, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(isSaved) {
			v.Judge(h.isPrefix(a.View) && h.Log[a.View.Length-1].Write == a.Write, "(%v) is at %d of %d", a, h.place[a.Write], len(h.Log))
		}
	},
	Plant: func(h *History) bool { return h.spoil(isSaved, func(a *attempt) { h.lose(a.Write) }) },
}, {
	Name: "every answer shows a prefix of the final log", Promise: 3, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(hasView) {
			v.Judge(h.isPrefix(a.View), "(%v) was rolled back", a)
		}
	},
	Plant: func(h *History) bool { return h.spoil(hasView, func(a *attempt) { a.View.Hash = "another" }) },
}, {
	Name: "no answer shows half of a write", Promise: 4,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(hasView) {
			v.Judge(a.View.Torn == "", "(%v): %s", a, a.View.Torn)
		}
	},
	Plant: func(h *History) bool { return h.spoil(hasView, func(a *attempt) { a.View.Torn = "planted" }) },
}, {
	Name: "the app starts only on files that kill -9 could have left", Promise: 6,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(hasView) {
			v.Judge(a.View.Damage == "", "(%v): %s", a, a.View.Damage)
		}
	},
	Plant: func(h *History) bool { return h.spoil(hasView, func(a *attempt) { a.View.Damage = "planted" }) },
}, {
	Name: "the final log is one chain of attempts that were made", Promise: 5, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		sent := map[string]string{}
		for _, a := range h.Attempts {
			sent[a.ID] = a.Write
		}
		previous := chain.Origin
		for i, e := range h.Log {
			v.Judge(e.After(previous) == e && (sent[e.Attempt] == e.Write || e.Attempt == chain.SideEffect), "entry %d is %+v", i+1, e)
			previous = e.Hash
		}
	},
	Plant: func(h *History) bool {
		h.Log = append(h.Log, chain.Entry{Write: chain.BadRelease, Attempt: chain.BadRelease})
		return true
	},
}, {
	Name: "a write comes after those that were saved before it was sent", Promise: 5,
	Check: func(h *History, v *Verdict) {
		longest, first := longestBy(h.where(isSaved)), h.firstSent()
		for _, a := range h.where(isSaved) {
			if before := longest(first[a.Write]); before != nil {
				v.Judge(a.View.Length > before.View.Length, "(%v) went before (%v)", a, before)
			}
		}
	},
	Plant: func(h *History) bool { return h.spoil(isFirstAnswer, showNothing) },
}, {
	Name: "a linearizable read reflects all that was acknowledged", Promise: 16,
	Check: func(h *History, v *Verdict) {
		isRead := func(a *attempt) bool { // An instance issues no tokens, and makes up for that.
			return isReadAt(record.Linearizable)(a) || h.OfInstance && isReadAt(record.Session)(a)
		}
		isFresh(v, h.where(isRead), h.where(func(a *attempt) bool { return isSaved(a) || isRead(a) }), 0)
	},
	Plant: func(h *History) bool { return h.spoil(isReadAt(record.Linearizable), showNothing) },
}, {
	Name: "a session read reflects all that its client has been shown", Promise: 17,
	Check: func(h *History, v *Verdict) {
		client := func(a *attempt) string { return a.Client }
		shown := groupBy(h.where(hasView), client)
		for name, reads := range groupBy(h.where(isReadAt(record.Session)), client) {
			isFresh(v, reads, shown[name], 0)
		}
	},
	Plant: func(h *History) bool {
		longest := map[string]int{}
		return h.spoil(func(a *attempt) bool {
			if !hasView(a) {
				return false
			}
			had := longest[a.Client]
			longest[a.Client] = max(had, a.View.Length)
			return had > 0 && a.Level == record.Session
		}, showNothing)
	},
}, {
	Name: "a bounded read reflects what was acknowledged before the bound", Promise: 19,
	Check: func(h *History, v *Verdict) {
		isFresh(v, h.where(isReadAt(record.Bounded)), h.where(isSaved), h.Staleness)
	},
	Plant: func(h *History) bool { return h.spoil(isReadAt(record.Bounded), showNothing) },
}, {
	Name: "a backup has every write that was saved before it began", Promise: 62,
	Check: func(h *History, v *Verdict) { isFresh(v, h.where(isBackup), h.where(isSaved), 0) },
	Plant: func(h *History) bool { return h.spoil(isBackup, showNothing) },
}, {
	Name: "no write takes effect twice", Promise: 24, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for i, e := range h.Log {
			v.Judge(h.place[e.Write] == i+1, "%s is entry %d, and also %d, by %s", e.Write, h.place[e.Write], i+1, e.Attempt)
		}
	},
	Plant: func(h *History) bool {
		h.Log = append(h.Log, h.Log[:min(1, len(h.Log))]...)
		return len(h.Log) > 0
	},
}, {
	Name: "all answers to one key are the same, and all but one are replays", Promise: 25,
	Check: func(h *History, v *Verdict) {
		for _, answers := range h.answersByWrite() {
			first, ran := answers[0], !answers[0].Replayed
			for _, a := range answers[1:] {
				v.Judge(a.Status == first.Status && a.Body == first.Body && a.RanAs == first.RanAs && (a.Replayed || !ran), "(%v) after (%v)", a, first)
				ran = ran || !a.Replayed
			}
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(isFirstAnswer, func(a *attempt) {
			again := *a
			again.Replayed, again.Body = true, "another"
			h.Attempts = append(h.Attempts, &again)
		})
	},
}, {
	Name: "a replay has the fields of the first answer", Promise: 25,
	Check: func(h *History, v *Verdict) {
		for _, answers := range h.answersByWrite() {
			for _, a := range answers[1:] {
				v.Judge(a.Head == answers[0].Head, "(%v) has %q, and (%v) had %q", a, a.Head, answers[0], answers[0].Head)
			}
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(isFirstAnswer, func(a *attempt) {
			again := *a
			again.Replayed, again.Head = true, a.Head+"Another: field"
			h.Attempts = append(h.Attempts, &again)
		})
	},
}, {
	Name: "a retry of an answered write gets that answer", Promise: 25,
	Check: func(h *History, v *Verdict) {
		answered := map[string]*attempt{}
		for _, a := range h.where(func(a *attempt) bool { return isWrite(a) && a.Shape != chain.Events && a.Status != 0 }) {
			if first := answered[a.Write]; first != nil && first.End < a.Start {
				v.Judge(!wasTold("key-reused", "in-doubt", "no-answer", "answer-gone")(a), "(%v) after (%v)", a, first)
			} else if a.FromApp() {
				answered[a.Write] = a
			}
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(func(a *attempt) bool { return isFirstAnswer(a) && a.Shape == chain.Plain }, func(a *attempt) {
			again := *a
			again.Start, again.End = a.End+1, a.End+2
			tell("in-doubt")(&again)
			h.Attempts = append(h.Attempts, &again)
		})
	},
}, {
	Name: "a caller's own key is never said to be another's", Promise: 33,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return (isWrite(a) || a.Kind == record.Lookup) && a.Status != 0 }) {
			v.Judge(!wasTold("key-reused", "unknown-request")(a), "(%v), and the write is at %d in the log", a, h.place[a.Write])
		}
	},
	Plant: func(h *History) bool { return h.spoil(isFirstAnswer, tell("key-reused")) },
}, {
	Name: "an attempt that was refused has no effect", Promise: 29, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return a.Write != "" && a.Code != "" && isRefusal(a) }) {
			v.Judge(!h.ran[a.ID], "(%v) is entry %d", a, h.place[a.Write])
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(func(a *attempt) bool { return isWrite(a) && h.ran[a.ID] }, tell("unavailable"))
	},
}, {
	Name: "a write that is in doubt has no effect later", Promise: 31, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		reads := h.where(isReadAt(record.Linearizable))
		for _, a := range h.where(wasTold("in-doubt")) {
			i := slices.IndexFunc(reads, func(read *attempt) bool { return read.Start > a.End && read.View.Length < h.place[a.Write] })
			if i < 0 {
				v.Judge(true, "")
			} else {
				v.Judge(false, "(%v) became entry %d after (%v)", a, h.place[a.Write], reads[i])
			}
		}
	},
	Plant: func(h *History) bool {
		reads := h.where(isReadAt(record.Linearizable))
		return len(reads) > 0 && h.spoil(func(a *attempt) bool { return isFirstAnswer(a) && a.View.Length > reads[0].View.Length }, func(a *attempt) {
			tell("in-doubt")(a)
			a.Start, a.End = reads[0].Start-2, reads[0].Start-1
		})
	},
}, {
	Name: "a write that got no answer, or is in doubt, is never sent again", Promise: 71, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		sendings := groupBy(h.where(isWrite), func(a *attempt) string { return a.Write })
		for _, a := range h.where(wasTold("no-answer", "in-doubt")) {
			ranLater := slices.ContainsFunc(sendings[a.Write], func(b *attempt) bool { return b.Start > a.End && h.ran[b.ID] })
			v.Judge(!ranLater, "(%v), and a later attempt is entry %d", a, h.place[a.Write])
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(func(a *attempt) bool { return isFirstAnswer(a) && h.ran[a.ID] }, func(a *attempt) {
			before := *a
			before.Start, before.End = a.Start-2, a.Start-1
			tell("no-answer")(&before)
			h.Attempts = append(h.Attempts, &before)
		})
	},
}, {
	Name: "without a fault, an app that answers is not said to have given no answer", Promise: 71,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return len(h.Faults) == 0 && isCarriedOut(a) }) {
			v.Judge(a.Code != "no-answer", "(%v)", a)
		}
	},
	Plant: func(h *History) bool {
		h.Faults = nil
		return h.spoil(isCarriedOut, tell("no-answer"))
	},
}, {
	Name: "only a request that has come with other cookies is told that its caller changed, and nothing else", Promise: 72,
	Check: func(h *History, v *Verdict) {
		sendings := groupBy(h.where(isWrite), func(a *attempt) string { return a.Write })
		for _, a := range h.where(wasTold("caller-changed")) {
			changed := slices.ContainsFunc(sendings[a.Write], func(b *attempt) bool { return b.Start < a.End && b.Cookies != a.Cookies })
			v.Judge(changed && !h.CookiesIgnored && !a.Replayed && a.RanAs == "" && a.Location == "", "(%v), with the cookies %q", a, a.Cookies)
		}
	},
	Plant: func(h *History) bool { return h.spoil(isFirstAnswer, tell("caller-changed")) },
}, {
	Name: "a saved answer goes only to a request with the same cookies", Promise: 65,
	Check: func(h *History, v *Verdict) {
		byID := groupBy(h.where(isWrite), func(a *attempt) string { return a.ID })
		for _, a := range h.where(func(a *attempt) bool { return isWrite(a) && a.Replayed && !h.CookiesIgnored }) {
			for _, ran := range byID[a.RanAs] {
				v.Judge(a.Cookies == ran.Cookies, "(%v) has %q, and (%v) had %q", a, a.Cookies, ran, ran.Cookies)
			}
		}
	},
	Plant: func(h *History) bool {
		h.CookiesIgnored = false
		return h.spoil(isFirstAnswer, func(a *attempt) {
			again := *a
			again.ID, again.Replayed, again.RanAs, again.Cookies = "planted", true, a.ID, "another"
			h.Attempts = append(h.Attempts, &again)
		})
	},
}, {
	Name: "a write whose answer is gone has run", Promise: 32, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(wasTold("answer-gone")) {
			v.Judge(h.place[a.Write] > 0, "(%v) is not in the log", a)
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(isFirstAnswer, func(a *attempt) { tell("answer-gone")(a); h.lose(a.Write) })
	},
}, {
	Name: "without a fault, no write that has begun is cut short", Promise: 54, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return len(h.Faults) == 0 && isCarriedOut(a) }) {
			v.Judge(h.place[a.Write] > 0, "(%v) is not in the log", a)
		}
	},
	Plant: func(h *History) bool {
		h.Faults = nil
		return h.spoil(isCarriedOut, func(a *attempt) { h.lose(a.Write) })
	},
}, {
	Name: "another caller learns nothing from a key or a Location", Promise: 65,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(isTheft) {
			v.Judge(!a.Replayed && !a.Queued && a.Status != http.StatusConflict, "(%v)", a)
		}
	},
	Plant: func(h *History) bool { return h.spoil(isTheft, func(a *attempt) { a.Replayed = true }) },
}, {
	Name: "a key is remembered, so another caller's use of it runs nothing", Promise: 27,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(isTheft) {
			v.Judge(!a.FromApp() || a.Replayed, "(%v)", a)
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(isTheft, func(a *attempt) { a.Status, a.Code, a.Failure = 200, "", "" })
	},
}, {
	Name: "an answer is the one that the app made for that request", Promise: 74,
	Check: func(h *History, v *Verdict) {
		writeOf := map[string]string{}
		for _, a := range h.Attempts {
			writeOf[a.ID] = a.Write
		}
		for _, a := range h.where(func(a *attempt) bool { return a.Answers != "" }) {
			v.Judge(a.Answers == a.ID || a.Write != "" && writeOf[a.Answers] == a.Write, "(%v) got the answer to %s", a, a.Answers)
		}
	},
	Plant: func(h *History) bool { return h.spoil(isFirstAnswer, func(a *attempt) { a.Answers = "another" }) },
}, {
	Name: "answers and errors have their documented form", Promise: 34,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return a.Status != 0 }) {
			flaw := h.flawIn(a)
			v.Judge(flaw == "", "(%v) %s", a, flaw)
		}
	},
	Plant: func(h *History) bool { return h.spoil(isFirstAnswer, tell("unavailable")) },
}, {
	Name: "a sound gateway answers in time", Promise: 53,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return a.Status != 0 || a.Overdue && !h.Struck(a) }) {
			v.Judge(!a.Overdue, "(%v)", a)
		}
	},
	Plant: func(h *History) bool { return h.spoil(isFirstAnswer, func(a *attempt) { a.Overdue = true }) },
}, {
	Name: "a stream's events come once and in order", Promise: 37,
	Check: func(h *History, v *Verdict) {
		for _, events := range groupBy(h.where(isEvent), func(a *attempt) string { return a.Stream }) {
			for i, a := range events[1:] {
				v.Judge(a.View.Length == events[i].View.Length+1, "(%v) after (%v)", a, events[i])
			}
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(isEvent, func(a *attempt) { h.Attempts = append(h.Attempts, a) })
	},
}, {
	Name: "a sound gateway closes a WebSocket with 1012", Promise: 39,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return a.Kind == record.Message && a.View == nil }) {
			if a.Failure != record.ClientLeft && !h.Struck(a) {
				v.Judge(a.CloseCode == 1012, "(%v) got code %d", a, a.CloseCode)
			}
		}
	},
	Plant: func(h *History) bool {
		h.Faults = nil
		return h.spoil(func(a *attempt) bool { return a.Kind == record.Message }, func(a *attempt) { a.View, a.Failure, a.CloseCode = nil, "EOF", 0 })
	},
}, {
	Name: "a queued write runs, or is listed", Promise: 43, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(isQueued) {
			v.Judge(h.place[a.Write] > 0 || h.Listed[a.Key] != "", "(%v) was dropped in silence", a)
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(isQueued, func(a *attempt) { h.lose(a.Write); delete(h.Listed, a.Key) })
	},
}, {
	Name: "a queued write is listed as ended only if something explains that end", Promise: 43, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		first := h.firstSent()
		for _, a := range h.where(isQueued) {
			if state := h.Listed[a.Key]; state != "" {
				v.Judge(h.explains(state, a, first[a.Write]), "(%v) is %s, and at %d in the log", a, state, h.place[a.Write])
			}
		}
	},
	Plant: func(h *History) bool {
		return h.spoil(isQueued, func(a *attempt) { h.Listed = map[string]string{a.Key: "key-reused"} })
	},
}, {
	Name: "a queued write expires only after half of its key's life", Promise: 45,
	Check: func(h *History, v *Verdict) {
		first := h.firstSent()
		for _, a := range h.where(func(a *attempt) bool { return a.Kind == record.Lookup && a.Status != 0 }) {
			waited := a.End - first[a.Write]
			v.Judge(a.Code != "expired" || waited >= h.KeyLife/2, "(%v) had waited for %.1fs of %v", a, waited.Seconds(), h.KeyLife/2)
		}
	},
	Plant: func(h *History) bool {
		h.KeyLife = 24 * time.Hour
		return h.spoil(func(a *attempt) bool { return a.Kind == record.Lookup }, tell("expired"))
	},
}, {
	Name: "once a deploy has succeeded, no earlier release runs a write", Promise: 59, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		first := h.firstSent()
		for _, deploy := range h.Operations {
			for _, e := range h.Log {
				if deploy.Release > 0 && deploy.Exit == 0 && first[e.Write] > deploy.End {
					v.Judge(e.Release >= deploy.Release, "%+v ran after release %d was deployed", e, deploy.Release)
				}
			}
		}
	},
	Plant: func(h *History) bool {
		h.Operations = append(h.Operations, record.Operation{Release: 1 << 20})
		return len(h.Log) > 0
	},
}, {
	Name: "a deploy that says that it failed has changed nothing", Promise: 59, NeedsLog: true,
	Check: func(h *History, v *Verdict) {
		for _, deploy := range h.Operations {
			if deploy.Release > 0 && (deploy.Exit == 1 || deploy.Exit == 2) {
				ran := slices.ContainsFunc(h.Log, func(e chain.Entry) bool { return e.Release == deploy.Release })
				v.Judge(!ran, "release %d served, though at %.1fs its deploy exited %d: %s", deploy.Release, deploy.End.Seconds(), deploy.Exit, deploy.Said)
			}
		}
	},
	Plant: func(h *History) bool {
		h.Log = append(h.Log, chain.Entry{Release: 1 << 20})
		h.Operations = append(h.Operations, record.Operation{Release: 1 << 20, Exit: 1})
		return true
	},
}, {
	Name: "a stopped service runs no write, and answers no linearizable read", Promise: 130,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return isWrite(a) || a.Level == record.Linearizable }) {
			if surely, _ := h.stoppedDuring(a); surely {
				v.Judge(!a.FromApp() || a.Replayed, "(%v)", a)
			}
		}
	},
	Plant: func(h *History) bool {
		h.Operations = []record.Operation{{Args: []string{"stop"}}}
		return len(h.where(isFirstAnswer)) > 0
	},
}, {
	Name: "only a service that its owner has stopped is said to be stopped", Promise: 34,
	Check: func(h *History, v *Verdict) {
		for _, a := range h.where(func(a *attempt) bool { return a.Code == "stopped" }) {
			_, perhaps := h.stoppedDuring(a)
			v.Judge(perhaps, "(%v)", a)
		}
	},
	Plant: func(h *History) bool {
		h.Operations = nil
		return h.spoil(isFirstAnswer, tell("stopped"))
	},
}, {
	Name: "a key that has answered is never said to be unknown", Promise: 170,
	Check: func(h *History, v *Verdict) {
		answered := h.where((*attempt).FromApp)
		for _, a := range h.where(func(a *attempt) bool { return a.Code == "unknown-instance" && len(answered) > 0 }) {
			v.Judge(a.Start < answered[0].End, "(%v) after (%v)", a, answered[0])
		}
	},
	Plant: func(h *History) bool { return h.spoil(isReadAt(record.Linearizable), tell("unknown-instance")) },
}}

// explains reports whether a queued write, which was first sent at some time, can rightly have ended in a state.
func (h *History) explains(state string, a *attempt, sent time.Duration) bool {
	commanded := func(verbs ...string) bool {
		return slices.ContainsFunc(h.Operations, func(op record.Operation) bool {
			return len(op.Args) > 0 && slices.Contains(verbs, op.Args[0])
		})
	}
	struck := slices.ContainsFunc(h.Faults, func(f *record.Fault) bool { return f.End == 0 || f.End >= sent })
	switch state {
	case "app-failed":
		return a.Shape != chain.Plain
	case "in-doubt", "no-answer":
		return struck
	case "answer-gone":
		return h.place[a.Write] > 0
	case "expired":
		waited := h.Attempts[len(h.Attempts)-1].End - sent
		return waited >= h.KeyLife/2 || commanded("recover", "restore")
	case "orphaned":
		return commanded("delete")
	case "rolled-back":
		return commanded("restore")
	}
	return false
}

// stoppedDuring reports whether an attempt lay wholly between a `stop` that succeeded and the next `start`, and
// whether it touched such a time, counting the commands themselves and those that failed.
func (h *History) stoppedDuring(a *attempt) (surely, perhaps bool) {
	for _, op := range h.Operations {
		switch succeeded := op.Exit == 0 && op.End < a.Start; {
		case len(op.Args) == 0 || op.Start > a.End:
		case op.Args[0] == "stop":
			surely, perhaps = succeeded, true
		case op.Args[0] == "start":
			surely, perhaps = false, perhaps && !succeeded
		}
	}
	return surely, perhaps
}

// isRefusal matches the errors which say that the attempt did not run.
func isRefusal(a *attempt) bool {
	return a.Status == 503 || a.Status == 422 || a.Code == "caller-changed"
}

func isEvent(a *attempt) bool { return a.Kind == record.Event }

// isCarriedOut matches a write that reached an app which finishes it, unless it is stopped.
func isCarriedOut(a *attempt) bool {
	return isWrite(a) && (a.Status == http.StatusOK || a.Code == "in-doubt" || a.Code == "no-answer") &&
		slices.Contains([]chain.Shape{chain.Plain, chain.Events, chain.Chunked}, a.Shape)
}

// flawIn says what is wrong with the form of an answer, if anything.
func (h *History) flawIn(a *attempt) string {
	var problem struct{ Code string }
	isUnknownKey := a.Code == "unknown-instance"
	switch {
	case a.Token == "" && !h.OfInstance:
		return "has no token"
	case a.Queued && a.Kind == record.Write && (a.Status != http.StatusAccepted || a.Location == "" || a.Key == ""):
		return "is queued, without 202, a Location or a key"
	case a.Code == "" && !a.Queued && (a.ServedBy == "" || a.Primary == "") && a.Kind != record.Lookup:
		return "does not name its sites"
	case a.Code == "":
		return ""
	case !slices.Contains(statuses[a.Code], a.Status):
		return "is not an error that this request can get"
	case a.Status == http.StatusServiceUnavailable && a.RetryAfter == "":
		return "has no Retry-After"
	case a.Status == http.StatusGatewayTimeout && a.Key == "":
		return "names no key"
	case isUnknownKey && (!h.OfInstance || a.Kind != record.Read):
		return "is an error that only a read of an instance can get"
	case a.Kind == record.Read && a.Status != http.StatusServiceUnavailable && !isUnknownKey:
		return "is not an error that a read can get"
	case a.Failure == "" && (json.Unmarshal([]byte(a.Body), &problem) != nil || problem.Code != a.Code):
		return "has the body " + cmp.Or(a.Body, "(none)")
	}
	return ""
}

package ledger

import (
	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
)

// account is what a client's records are charged to. Clients are hashed to a fixed
// number of accounts, which bounds the memory for them. Charges are kept in memory
// only, so each primary begins with none.
type account uint16

const accounts = 1024

func (l *Ledger) accountOf(client string) account {
	return account(xxh3.HashStringSeed(client, xxh3.Hash(l.header.salt[:])) % accounts)
}

func (f *file) charge(to account, bytes int64) {
	if f.charged == nil {
		f.charged = map[account]int64{}
	}
	f.charged[to] += bytes
}

func (s series) chargedTo(a account) (bytes int64) {
	for _, f := range s {
		bytes += f.charged[a]
	}
	return bytes
}

func (s series) bytes() (total int64) {
	for _, f := range s {
		total += f.size
	}
	return total
}

func (h *header) bytes() (total int64) {
	for _, files := range h.series() {
		total += files.bytes()
	}
	return total
}

// Bytes returns the most space that the ledger's present files can take.
func (l *Ledger) Bytes() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.header.bytes()
}

// Full reports whether so much of the budget is taken that [Ledger.Admits] may
// refuse a client until older records expire.
func (l *Ledger) Full() bool {
	used := l.Bytes()
	return !fair.Allows(used, l.options.BudgetBytes-used)
}

// Admits reports whether there is room for another of a client's writes. As keys and
// answers fill the budget, the clients that have the most are refused first.
func (l *Ledger) Admits(client string) bool {
	if !l.Full() {
		return true
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	a, free, held := l.accountOf(client), l.options.BudgetBytes-l.header.bytes(), int64(0)
	for _, files := range l.header.series() {
		held += files.chargedTo(a)
	}
	// A table of keys counts in full from when it is begun, so it does not show how much has been taken.
	return free > 0 && free >= fair.SpareAmong(held, l.header.answers.bytes()+l.header.overflow.bytes())
}

// RoomForAnswers returns how many writes may be running at once. If all their answers
// are of the largest size, the ledger is then at most an eighth over its budget.
func (l *Ledger) RoomForAnswers() int64 {
	budget := l.options.BudgetBytes
	return (budget - l.Bytes() + budget/8) / (l.options.AnswerBytes + exchange.MaxHeadBytes)
}

// maxOverrunBytes is an eighth of the default budget.
const maxOverrunBytes = 1 << 30

// RoomBesideLongWrites returns how many more writes than [Ledger.RoomForAnswers] may run if some are long. Long polls would take
// all of a small budget's room, though their answers are seldom large. If the service's disk has a quota, the ledger
// stays within twice that or its budget, which is what a tenant may restore.
func (l *Ledger) RoomBesideLongWrites(quotaBytes int64) int64 {
	budget, overrun := l.options.BudgetBytes, int64(maxOverrunBytes)
	if quotaBytes > 0 {
		overrun = min(overrun, budget+2*min(max(quotaBytes-budget, 0), overrun))
	}
	return max(overrun-budget/8, 0) / (l.options.AnswerBytes + exchange.MaxHeadBytes)
}

package ledger

import (
	"github.com/zeebo/xxh3"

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

func (h *header) keyBytes() int64 { return h.keys.bytes() + h.ownKeys.bytes() }
func (h *header) bytes() int64    { return h.keyBytes() + h.answers.bytes() + h.overflow.bytes() }

// Bytes returns the most space that the ledger's present files can take.
func (l *Ledger) Bytes() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.header.bytes()
}

// Full reports whether keys take so much of the budget that [Ledger.Admits] may
// refuse a client until older ones expire.
func (l *Ledger) Full() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	used := l.header.keyBytes()
	return !fair.Allows(used, l.options.BudgetBytes-used)
}

// Admits reports whether there is room for another of a client's keys. As keys
// fill the budget, the clients that have the most are refused first.
func (l *Ledger) Admits(client string) bool {
	if !l.Full() {
		return true
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	a, free := l.accountOf(client), l.options.BudgetBytes-l.header.keyBytes()
	return free > 0 && fair.Allows(l.header.keys.chargedTo(a)+l.header.ownKeys.chargedTo(a), free)
}

// overflows reports whether an answer would take an account past its share of the budget.
func (l *Ledger) overflows(a account, answerBytes int64) bool {
	free := l.options.BudgetBytes/4 - answerBytes
	return !l.options.NoOverflow && l.header.answers.bytes() > free && l.header.answers.chargedTo(a) > free
}

// mustShrink reports whether a series must drop its oldest file before its time.
func (l *Ledger) mustShrink(files *series) bool {
	return (files == &l.header.overflow || files == &l.header.answers) && l.header.bytes() > l.options.BudgetBytes
}

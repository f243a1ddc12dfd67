package exchange

import (
	"errors"

	"github.com/driftwell/driftwell/internal/endorse"
)

// TakesClaim is on a read whose gateway has asked the voters whom they follow, and so can use an [Unconfirmed].
const TakesClaim Flag = "Driftwell-Takes-Claim"

// Unconfirmed is the answer to a read, from a primary that has not made sure that it still is one. It is an error,
// and has its own kind on the wire, so that code which does not know it can never show the answer.
type Unconfirmed struct {
	Claim  *endorse.Claim
	answer *Answer
}

// NewUnconfirmed takes over an answer that is no stream. The claim must have been taken before the read began.
func NewUnconfirmed(answer *Answer, claim *endorse.Claim) *Unconfirmed {
	return &Unconfirmed{Claim: claim, answer: answer}
}

func (*Unconfirmed) Error() string { return "the voters have not confirmed the primary" }

// Settle returns the answer if confirms accepts the claim. Otherwise it closes the answer, and returns the error.
func (u *Unconfirmed) Settle(confirms func(*endorse.Claim) bool) (*Answer, error) {
	if confirms(u.Claim) {
		return u.answer, nil
	}
	u.answer.Close()
	return nil, ErrNotConfirmed
}

// ErrNotConfirmed ends an attempt whose [Unconfirmed] answer was dropped.
var ErrNotConfirmed = errors.New("the voters did not confirm the primary")

// unwrap returns the answer that an outcome holds, and its claim if it is [Unconfirmed].
func unwrap(answer *Answer, err error) (*Answer, *endorse.Claim, error) {
	if u, ok := errors.AsType[*Unconfirmed](err); ok {
		return u.answer, u.Claim, nil
	}
	return answer, nil, err
}

// wrap is the reverse of unwrap.
func wrap(answer *Answer, claim *endorse.Claim, err error) (*Answer, error) {
	if claim != nil && err == nil {
		return nil, NewUnconfirmed(answer, claim)
	}
	return answer, err
}

// SetPressure sets the [Answer.Pressure] of an outcome that has an answer, confirmed or not.
func SetPressure(answer *Answer, err error, pressure Pressure) {
	if answer, _, err := unwrap(answer, err); err == nil {
		answer.Pressure = pressure
	}
}

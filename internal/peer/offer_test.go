package peer_test

import (
	"io"
	"testing"

	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyTheGuestOfAnOpenInvitationMayOfferAStream(t *testing.T) {
	c := peertest.New(t, "a", "b", "c")
	invitation := c.Mesh("a").Invite("b")
	if _, err := io.ReadAll(testkit.Must(c.Mesh("c").Offer(t.Context(), "a", invitation.Number, 0))); err == nil {
		t.Error("another node took up the invitation")
	}
	offered := testkit.Must(c.Mesh("b").Offer(t.Context(), "a", invitation.Number, 0))
	testkit.Must(io.WriteString(offered, "bulk"))
	testkit.Check(t, offered.CloseWrite())
	accepted := testkit.Must(invitation.Accept(t.Context()))
	invitation.Withdraw()
	if got, err := io.ReadAll(accepted); string(got) != "bulk" || err != nil {
		t.Errorf("got %q: %v", got, err)
	}
	testkit.Check(t, accepted.Close())
	testkit.Must(io.ReadAll(offered))

	invitation = c.Mesh("a").Invite("b")
	invitation.Withdraw()
	if _, err := io.ReadAll(testkit.Must(c.Mesh("b").Offer(t.Context(), "a", invitation.Number, 0))); err == nil {
		t.Error("a withdrawn invitation was taken up")
	}
}

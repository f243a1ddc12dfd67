package replica

import "testing"

func TestANodeThatIsStillStartingDoesNotSayThatAllItsMembersHaveRejoined(t *testing.T) {
	if waiting := new(Host).vouch(nil); len(waiting) == 0 {
		t.Error("the command would succeed, and no member would have heard it")
	}
}

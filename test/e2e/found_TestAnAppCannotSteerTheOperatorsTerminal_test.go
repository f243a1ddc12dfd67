package e2e_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

// Tables and logs go through printable, and errors do not.
func TestAnAppCannotSteerTheOperatorsTerminal(t *testing.T) {
	c := prowlerUp(t, "paris")
	s := c.Tenant("mallory").Deploy(prowlerSpec("sly"), "--primary", prowlerSite)
	c.Eventually("the warning", func() error {
		s.Expect("200", prowlerNode, "POST /escape", "")
		if shown := c.Run("events", "sly"); !bytes.Contains(shown, []byte("data-outside-state")) || bytes.ContainsRune(shown, '\x1b') { // the control
			return fmt.Errorf("the events are %q", shown)
		}
		return nil
	})
	if _, err := c.Try("move", "sly", "--primary", "paris"); err == nil || strings.ContainsRune(err.Error(), '\x1b') {
		t.Errorf("the operator's terminal was sent %q", err)
	}
}

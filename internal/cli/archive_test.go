package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
)

func TestADeletionsAdviceNamesTheServerOfAServicesOwnStore(t *testing.T) {
	for endpoint, flags := range map[string]string{
		"":                   "--from s3://own`",
		"https://s3.example": "--from s3://own --endpoint https://s3.example`",
	} {
		var said strings.Builder
		cmd := &cobra.Command{}
		cmd.SetErr(&said)
		describeFate(cmd, "shop", admin.ArchiveFate{Store: "s3://own", Own: true, Endpoint: endpoint})
		if text := said.String(); strings.Count(text, flags) != 2 || !strings.Contains(text, "--secrets") {
			t.Errorf("for the endpoint %q it says: %s", endpoint, text)
		}
	}
}

package deps_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

// sourceRules name files under internal/, and what must not appear in them: a selector such as time.Now, or "go".
var sourceRules = []struct {
	files     []string
	why       string
	forbidden *regexp.Regexp
}{
	{
		[]string{
			"replica/lifecycle/*", "replica/reconcile/survey", "replica/follow/*", "replica/primary/*/*", "consensus/group/*",
			"control/mover/*", "control/placement/*", "control/limp/*",
			"control/capacity/*", "setup/plan/*",
		},
		"what the simulations run must have no clock or goroutine of its own",
		regexp.MustCompile(`^(go|time\.(Now|Since|Until|After|AfterFunc|Sleep|Tick|NewTimer|NewTicker)|bootclock\..*|notify\.(Sleep|NewWorker)|os\..*)$`),
	},
	{
		[]string{"replica/*", "replica/store/*", "replica/leader/*", "replica/reconcile/*", "replica/rollout/*", "replica/diskspace/*", "replica/member/[^n]*"},
		"a member must use the disk, the clock and the platform that its node was given",
		regexp.MustCompile(`^(os\..*|disk\.OS|bootclock\.Now|capture\.New|sandbox\.Linux)$`),
	},
}

func TestPureCodeIsPureAndTheRestUsesWhatItIsGiven(t *testing.T) {
	for _, rule := range sourceRules {
		for _, pattern := range rule.files {
			paths := testkit.Must(filepath.Glob("../../internal/" + pattern + ".go"))
			if len(paths) == 0 {
				t.Errorf("no file matches %s", pattern)
			}
			for _, path := range paths {
				if strings.HasSuffix(path, "_test.go") {
					continue
				}
				files := token.NewFileSet()
				for node := range ast.Preorder(testkit.Must(parser.ParseFile(files, path, nil, 0))) {
					if name := nameOf(node); rule.forbidden.MatchString(name) {
						t.Errorf("%s has %s, but %s", files.Position(node.Pos()), name, rule.why)
					}
				}
			}
		}
	}
}

func nameOf(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "go"
	case *ast.SelectorExpr:
		if owner, ok := node.X.(*ast.Ident); ok {
			return owner.Name + "." + node.Sel.Name
		}
	}
	return ""
}

//go:build examples

package examples_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	chromium "github.com/driftwell/driftwell/test/browser"
	"github.com/driftwell/driftwell/test/rig"
)

// echoFlow answers POST /NAME, and shows the request's body in the editor's sidebar, which the editor learns by its WebSocket.
const echoFlow = `[
	{id: "NAME-in", type: "http in", name: "NAME", url: "/NAME", method: "post", x: 100, y: ROW, wires: [["NAME-debug", "NAME-out"]]},
	{id: "NAME-debug", type: "debug", active: true, tosidebar: true, complete: "payload", x: 300, y: ROW, wires: []},
	{id: "NAME-out", type: "http response", x: 500, y: ROW, wires: []}]`

// editor is Node-RED's, open in a real browser.
type editor struct {
	*chromium.Tab
	service *rig.Service
	// node is the one whose gateway the browser uses.
	node  string
	flows []string
}

func TestNodeREDsEditorStaysOpenThroughAPowerLossAndAMove(t *testing.T) {
	t.Parallel()
	c := threeSites(t)
	service := deployInLondon(c, example{name: "node-red"}.spec(c))
	e := &editor{service: service, node: "tokyo-1"}
	service.Expect("204", e.node, "POST /settings/user", `{"editor": {"view": {"view-show-welcome-tours": false}}, "telemetryEnabled": false}`, "Content-Type", "application/json")
	address := strings.Replace(c.Gateway(e.node), "127.0.0.1", "node-red.localhost", 1)
	e.Tab = chromium.Open(t, address)
	e.Await(".red-ui-tab-label", "Flow 1")
	e.Eval(`window.neverReloaded = true, RED.sidebar.show("debug")`)

	work := func() {
		e.awaitSocket()
		e.deployFlow()
		for _, flow := range e.flows {
			e.trigger(flow)
		}
	}
	work()
	losePowerAndMove(service, new(power), work)
	if e.Eval("window.neverReloaded") != "true" {
		t.Error("the page was loaded again")
	}
	e.Keep("after-the-move")

	e.Do(chromedp.Navigate(address))
	for _, flow := range e.flows {
		e.Await(".red-ui-flow-node-label", flow)
	}
	service.Verify()
}

// awaitSocket waits until a message from the present primary reaches the editor. Node-RED drops those that it has for an absent one.
func (e *editor) awaitSocket() {
	if len(e.flows) == 0 {
		return
	}
	message := fmt.Sprintf("are you there after %d flows", len(e.flows))
	e.service.Cluster.Eventually("the editor's WebSocket", func() error {
		answer := e.service.Send(e.node, "POST /"+e.flows[0], message, "Content-Type", "text/plain")
		if answer.Status != http.StatusOK || !strings.Contains(e.Eval(`document.querySelector(".red-ui-debug-content-list").textContent`), message) {
			return fmt.Errorf("the flow answers %s, and the editor shows nothing of it", answer.Outcome())
		}
		return nil
	})
}

// deployFlow adds a flow and presses Deploy. Node-RED would refuse if its flows were not those that the editor deployed last.
func (e *editor) deployFlow() {
	name := fmt.Sprintf("echo%d", len(e.flows))
	e.flows = append(e.flows, name)
	nodes := strings.NewReplacer("NAME", name, "ROW", fmt.Sprint(60*len(e.flows))).Replace(echoFlow)
	e.Eval(`RED.nodes.import(` + nodes + `.map((n) => ({...n, z: RED.workspaces.active()}))), RED.nodes.dirty(true), RED.view.redraw(true)`)
	e.Eval(`document.querySelector("#red-ui-header-button-deploy").click()`)
	e.service.Cluster.Eventually("the deploy", func() error {
		if e.Eval("RED.nodes.dirty()") == "true" {
			return fmt.Errorf("the editor says %q", e.Eval(`document.querySelector("#red-ui-notifications").textContent`))
		}
		return nil
	})
}

// trigger runs a flow, whose message the editor must show.
func (e *editor) trigger(flow string) {
	message := fmt.Sprintf("%s of %d flows", flow, len(e.flows))
	// Node-RED answers a deploy once the flows are saved, and starts them a moment later.
	e.service.Cluster.Eventually("the flow "+flow, func() error {
		if answer := e.service.Send(e.node, "POST /"+flow, message, "Content-Type", "text/plain"); answer.Body != message {
			return fmt.Errorf("it answers %s", answer.Outcome())
		}
		return nil
	})
	e.Await(".red-ui-debug-msg-payload", message)
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// instancesAtOnce is within what a node lets one token change at a time.
const instancesAtOnce = 12

// withoutInstances are the commands that, given a service, leave its instances out.
var withoutInstances = []string{
	"logs", "jobs", "verify", "move", "copy add", "copy remove", "plan", "placement", "recover",
	"archive list", "archive check", "archive renew",
}

// noteScope returns an [admin.Client.OnInstances].
func noteScope(cmd *cobra.Command) func(service string) {
	var once sync.Once
	_, command, _ := strings.Cut(cmd.CommandPath(), " ")
	return func(service string) {
		if slices.Contains(withoutInstances, command) {
			once.Do(func() {
				note(cmd, "This leaves out the instances of %s. It concerns only the group that lists them "+
					"and tries each release. Name an instance as %[1]s/KEY.", printable(service))
			})
		}
	}
}

func newInstancesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "instances NAME", Short: "List a service's instances", Args: exactArgs("NAME")}
	table := tableOf([]string{"KEY", "STATE", "CURRENT", "PRIMARY", ""}, func(i admin.Instance) []string {
		var down string
		if len(i.Down) > 0 {
			down = fmt.Sprintf("members down: %v", i.Down)
		}
		return []string{i.Key, string(i.State), yesOrNo(i.Current), place(i.Primary), down}
	})
	list := func(ctx context.Context, client *admin.Client, args []string) ([]admin.Instance, error) {
		service, _ := client.Status(ctx, args[0]) // The listing reports any error.
		if service.Instances != nil && (service.Instances.Sealed || service.Instances.Unproven) {
			note(cmd, "Warning: some may be missing here, because %s.", printable(service.Instances.Problem))
		}
		return client.Instances(ctx, args[0])
	}
	return withResult(cmd, table, list)
}

func newCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create NAME/KEY", Short: "Make the instance of a key, unless it has one", Args: exactArgs("NAME/KEY"),
	}
	show := func(cmd *cobra.Command, made admin.Made) error {
		state := "is ready"
		if made.Existed {
			state = "exists already"
		}
		note(cmd, "The instance of %s %s, with its primary at %s.", made.Key, state, made.Primary.Site)
		return nil
	}
	return withResult(cmd, show, func(ctx context.Context, client *admin.Client, args []string) (admin.Made, error) {
		if err := spec.CheckKey(id.KeyOf(args[0])); err != nil {
			return admin.Made{}, usagef("name an instance as NAME/KEY, or make a service with `driftwell deploy`: %v", err)
		}
		return client.CreateInstance(ctx, args[0])
	})
}

// describeInstances returns lines of `status`.
func describeInstances(all status.Instances) [][]string {
	if all.Uncounted {
		return [][]string{{"Problem:", all.Problem}}
	}
	lines := [][]string{{"Instances:", fmt.Sprintf(
		"%d of at most %d; %d on this release, %d redundant, %d awake; %s of state",
		all.Count, all.Max, all.Current, all.Redundant, all.Awake, spec.FormatSize(all.StateBytes))}}
	if all.Problem != "" {
		lines = append(lines, []string{"Problem:", all.Problem})
	}
	return lines
}

// withInstances is `restore NAME --at TIME` for a service that had instances then. One that was gone comes back
// stopped, so that no request can make an empty instance for a key before its own is back.
func (r *restoration) withInstances(
	cmd *cobra.Command, client *admin.Client, name string, chosen admin.Moment, request admin.Restoration,
) error {
	if !r.missing {
		if restored, err := restoreShown(cmd, client, name, chosen, request); err != nil {
			return err
		} else if restored.Warning != "" {
			note(cmd, "%s", printable(restored.Warning))
		}
	}
	if r.specPath == "" { // Each has the spec that it had then.
		request.Deployment.Spec = ""
	}
	progress := newDisplay(cmd)
	defer progress.close()
	var notes []string
	count, err := restoreMissing(cmd.Context(), client, name, chosen, request, progress.show, &notes)
	defer func() {
		progress.close()
		for _, text := range slices.Sorted(slices.Values(notes)) {
			note(cmd, "%s", printable(text))
		}
	}()
	if err != nil {
		return fmt.Errorf("%w\nNot every instance is back. Repeat the command with `--at %s --missing` and its other "+
			"flags, and then run `driftwell start %s` if it is stopped", err, resumeAt(request.Moment, chosen), name)
	}
	if r.missing {
		progress.close()
		return printResult(cmd, map[string]int{"restored": count}, func(cmd *cobra.Command, _ map[string]int) error {
			note(cmd, "Restored %d instances. If the service is stopped, `driftwell start %s` starts it.", count, name)
			return nil
		})
	}
	deployed, err := client.ChangePower(cmd.Context(), name, release.Start, progress.show)
	if err != nil {
		return fmt.Errorf("%s and its instances are restored, but not all have started: %w", name, err)
	}
	progress.close()
	note(cmd, "Restored %d instances.", count)
	return printResult(cmd, admin.Restored{Deployed: deployed, From: chosen}, printRestored)
}

// resumeAt returns the time that a repeat of a restore must be given to choose the same states.
func resumeAt(request admin.MomentRequest, chosen admin.Moment) string {
	if isNow := request.Ago != nil && *request.Ago == 0; isNow && request.Key != "" {
		return "now" // No time stands for the last state that a lost cluster stored.
	}
	return chosen.Asked.UTC().Format(time.RFC3339Nano)
}

// restoreMissing restores each key that had an instance at a moment, and has none now. It goes on after a failure.
// It adds to notes what the user must be told of each.
func restoreMissing(
	ctx context.Context, client *admin.Client, name string, then admin.Moment, request admin.Restoration,
	progress func(operator.Progress), notes *[]string,
) (count int, _ error) {
	const mostShown = 10
	rebuilt, err := client.Rehearse(ctx, name, request.Moment.ArchiveSource, then, progress)
	if err != nil {
		return 0, err
	}
	present, err := client.Instances(ctx, name)
	if err != nil {
		return 0, err
	}
	exists := map[string]bool{}
	for _, instance := range present {
		exists[instance.Key] = instance.State == catalog.Ready
	}
	for _, key := range slices.DeleteFunc(rebuilt.UnfoundKeys, func(key string) bool { return exists[key] }) {
		*notes = append(*notes, id.InstanceOf(name, key)+": Warning: an earlier restore has yet to bring it back, and this "+
			"archive lacks it. Unless it was erased, repeat the command with that restore's --key and --from.")
	}
	keys := slices.DeleteFunc(rebuilt.Keys, func(key string) bool { return exists[key] })
	count = len(keys)
	keys = append(keys, slices.DeleteFunc(rebuilt.LaterKeys, func(key string) bool { return exists[key] })...)
	if ago := request.Moment.Ago; ago == nil || *ago != 0 { // Each instance's own clock says when its last write was.
		request.Moment.At, request.Moment.Ago = then.Asked, nil
	}

	var restoring errgroup.Group
	var mu sync.Mutex
	var failures []error
	tried := operator.Progress{Phase: "restoring the instances", Total: int64(len(keys)), Items: true}
	restoring.SetLimit(instancesAtOnce)
	for i, key := range keys {
		restoring.Go(func() (err error) {
			var caveats []string
			if request := request; i < count {
				if at, isOwed := rebuilt.OwedKeys[key]; isOwed {
					request.Moment.At, request.Moment.Ago = at, nil
				}
				caveats, err = restoreInstance(ctx, client, id.InstanceOf(name, key), request)
			} else {
				caveats, err = makeBlank(ctx, client, id.InstanceOf(name, key), then, request)
			}
			mu.Lock()
			defer mu.Unlock()
			tried.Done++
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", id.InstanceOf(name, key), err))
			}
			for _, text := range caveats {
				*notes = append(*notes, id.InstanceOf(name, key)+": "+text)
			}
			progress(tried)
			return ctx.Err()
		})
	}
	if err := restoring.Wait(); err != nil || len(failures) == 0 {
		return count, err
	}
	shown := errors.Join(failures[:min(len(failures), mostShown)]...)
	return 0, fmt.Errorf("%d of %d instances could not be restored, among them:\n%w", len(failures), len(keys), shown)
}

func restoreInstance(
	ctx context.Context, client *admin.Client, name string, request admin.Restoration,
) (caveats []string, _ error) {
	chosen, err := client.ChooseMoment(ctx, name, request.Moment)
	if err != nil {
		return nil, err
	}
	request.Deployment.Key, request.Deployment.Primary = id.KeyOf(name), ""
	request.Deployment.Spec = cmp.Or(request.Deployment.Spec, chosen.Spec)
	restored, err := client.Restore(ctx, name, chosen, request, func(operator.Progress) {})
	if caveats = caveatsOf(chosen); restored.Warning != "" {
		caveats = append(caveats, restored.Warning)
	}
	return caveats, err
}

// makeBlank is for one of the [admin.Moment.LaterKeys] of its service's moment.
func makeBlank(
	ctx context.Context, client *admin.Client, name string, then admin.Moment, request admin.Restoration,
) (caveats []string, _ error) {
	request.Blank, request.Deployment.Key, request.Deployment.Primary = true, id.KeyOf(name), ""
	request.Deployment.Spec = cmp.Or(request.Deployment.Spec, then.Spec)
	made, err := client.Restore(ctx, name, then, request, func(operator.Progress) {})
	if made.Incarnation != 0 {
		caveats = []string{"It was made after that time, so it begins anew. No retry of its undone writes will run."}
	}
	if made.Warning != "" {
		caveats = append(caveats, made.Warning)
	}
	return caveats, err
}

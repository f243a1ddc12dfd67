package scenario

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/driftwell/driftwell/test/promises/record"
)

// apartVariable has the [errand] of a process that plays one scenario in namespaces of its own.
const apartVariable = "PROMISES_APART"

type errand struct {
	Scenario string
	Setting  Setting
}

// ending is what that process leaves in the run's directory. It prints the story.
type ending struct {
	Record *record.Record
	Err    string
}

func (s Setting) endingFile() string { return filepath.Join(s.Dir, "ending.json") }

// IsApart reports whether this process is to call [PlayApart], and nothing else.
func IsApart() bool { return os.Getenv(apartVariable) != "" }

func runApart(ctx context.Context, scenario Scenario, setting Setting) (*record.Record, error) {
	end := ending{Record: &record.Record{}}
	task, _ := json.Marshal(errand{scenario.Name, setting})
	var said bytes.Buffer
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Env, cmd.Stderr = append(os.Environ(), apartVariable+"="+string(task)), &said
	cmd.SysProcAttr = apart()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // It must end its cluster.
	story, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return end.Record, err
	}
	for lines := bufio.NewReader(story); err == nil; {
		var line string
		if line, err = lines.ReadString('\n'); err == nil {
			setting.Logf("%s", line[:len(line)-1])
		}
	}
	if err := cmd.Wait(); err != nil {
		return end.Record, fmt.Errorf("%w: %s", err, &said)
	}
	defer os.Remove(setting.endingFile())
	data, err := os.ReadFile(setting.endingFile())
	if err = errors.Join(err, json.Unmarshal(data, &end)); err == nil && end.Err != "" {
		err = errors.New(end.Err)
	}
	return end.Record, err
}

// PlayApart plays the scenario for which [Run] has started this process.
func PlayApart(ctx context.Context) error {
	var task errand
	if err := json.Unmarshal([]byte(os.Getenv(apartVariable)), &task); err != nil {
		return err
	}
	task.Setting.Logf = func(format string, args ...any) { fmt.Printf(format+"\n", args...) }
	all := All()
	scenario := all[slices.IndexFunc(all, func(s Scenario) bool { return s.Name == task.Scenario })]
	result, err := Run(ctx, scenario, task.Setting)
	end := ending{Record: result}
	if err != nil {
		end.Err = err.Error()
	}
	data, err := json.Marshal(end)
	return errors.Join(err, os.WriteFile(task.Setting.endingFile(), data, 0o644))
}

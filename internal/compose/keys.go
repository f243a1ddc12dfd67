package compose

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// handledKeys are those of a service that are converted or noted elsewhere, or that mean nothing without Docker.
// Every other key gets a note, so one that Compose adds later is never dropped in silence.
var handledKeys = strings.Fields(`
	build command container_name cpus depends_on entrypoint env_file environment expose healthcheck hostname image mem_limit
	ports profiles stop_grace_period stop_signal tmpfs volumes
	annotations attach develop init labels label_file logging pull_policy restart stdin_open tty`)

const (
	noPrivileges = "Every container has the same few privileges."
	oneNetwork   = "All the containers share one network of their own, and reach each other at localhost or by a sidecar's name."
)

// advice says what stands in the place of a key that is not carried over.
var advice = map[string]string{
	"cap_add":      noPrivileges,
	"cap_drop":     noPrivileges,
	"configs":      "Put the files in the image.",
	"deploy":       "Only its limits on CPUs and memory have an equivalent. Driftwell decides how many copies run, and where.",
	"devices":      noPrivileges,
	"extra_hosts":  oneNetwork,
	"links":        oneNetwork,
	"network_mode": oneNetwork,
	"networks":     oneNetwork,
	"privileged":   noPrivileges,
	"secrets":      "Set them with `driftwell secrets set`, which gives them to the containers as variables and not as files.",
	"security_opt": noPrivileges,
	"sysctls":      noPrivileges,
	"user":         "The container runs as its image's user.",
	"working_dir":  "The container starts in its image's directory.",
}

func (c *conversion) noteOtherKeys(s *service) {
	var keys map[string]json.RawMessage
	text, err := json.Marshal(s.ServiceConfig)
	if err == nil {
		err = json.Unmarshal(text, &keys)
	}
	if err != nil {
		c.notef(s, "It may have keys that are not carried over, but they could not be listed (%v).", err)
	}
	if string(keys["networks"]) == `{"default":null}` { // the library adds this to a service that names none
		delete(keys, "networks")
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if !slices.Contains(handledKeys, key) {
			c.notef(s, "%s", strings.TrimSpace(key+" is not carried over. "+advice[key]))
		}
	}
}

var secretName = regexp.MustCompile(`(?i)PASS|SECRET|TOKEN|_KEY$`)

// noteCommonDifferences names those that come from no one key.
func (c *conversion) noteCommonDifferences() {
	var secrets []string
	for _, container := range append([]Container{c.App}, c.Sidecars...) {
		for name := range container.Env {
			if secretName.MatchString(name) {
				secrets = append(secrets, name)
			}
		}
	}
	if slices.Sort(secrets); len(secrets) > 0 {
		c.Notes = append(c.Notes, "The spec now holds the values of "+strings.Join(slices.Compact(secrets), ", ")+
			". A cluster stores specs unencrypted, so move passwords to `driftwell secrets set`.")
	}
	c.Notes = append(c.Notes, "A failover kills the containers, so each must write its data to its files before it answers. Redis, for one, needs `--appendonly yes`. `driftwell check` tests that.",
		"Unlike Compose's, these containers reach the internet only with `outbound: true`, and stop when idle unless you add `sleep: never`.")
}

package compose

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// A service's key that is in none of these lists gets a note, so one that Compose adds is never dropped in silence.
var (
	// handledKeys are converted or noted elsewhere.
	handledKeys = strings.Fields(`
		build cap_add command configs container_name cpus depends_on entrypoint env_file environment expose healthcheck
		hostname image init links mem_limit networks ports profiles restart secrets stop_grace_period stop_signal tmpfs
		user volumes volumes_from working_dir`)
	// dockersKeys change nothing inside a container.
	dockersKeys = strings.Fields("annotations attach develop labels label_file logging pull_policy")
	// essentialKeys are those without which a container would not do its job.
	essentialKeys = strings.Fields(`
		device_cgroup_rules devices gpus models pid post_start pre_start pre_stop privileged provider use_api_socket`)
	// harmlessCapabilities are those that a container has, or that programs do without.
	harmlessCapabilities = strings.Fields(`
		AUDIT_WRITE CHOWN DAC_OVERRIDE FOWNER FSETID KILL MKNOD NET_BIND_SERVICE SETFCAP SETGID SETPCAP SETUID SYS_CHROOT
		DAC_READ_SEARCH IPC_LOCK NET_RAW SYS_NICE SYS_RESOURCE`)
)

const (
	noPrivileges = "A container has at most Docker's default privileges."
	oneNetwork   = "All the containers share one network of their own, and reach each other at localhost or by name."
)

// advice says what stands in the place of a key that is not carried over.
var advice = map[string]string{
	"cap_drop":     noPrivileges,
	"deploy":       "Only its limits on CPUs and memory have an equivalent. One container runs for each service.",
	"devices":      noPrivileges,
	"extra_hosts":  oneNetwork,
	"network_mode": oneNetwork,
	"platform":     "The image for the cluster's CPU is used.",
	"privileged":   noPrivileges,
	"read_only":    "The container can write outside its volumes, and loses that at each start.",
	"security_opt": noPrivileges,
	"shm_size":     "/dev/shm holds 256 MiB.",
	"sysctls":      noPrivileges,
	"ulimits":      "See `resources.files` and `resources.processes`.",
}

func (c *conversion) noteOtherKeys(s *service) {
	var keys map[string]json.RawMessage
	text, err := json.Marshal(s.ServiceConfig)
	if err == nil {
		err = json.Unmarshal(text, &keys)
	}
	if err != nil {
		c.refusef(s, "", "Its keys could not be listed (%v).", err)
	}
	var dockers []string
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		switch {
		case slices.Contains(handledKeys, key):
		case slices.Contains(dockersKeys, key):
			dockers = append(dockers, key)
		case slices.Contains(essentialKeys, key):
			c.refusef(s, key, "%s", strings.TrimSpace("A spec has nothing like "+key+". "+advice[key]))
		default:
			c.notef(s, "%s", strings.TrimSpace(key+" is not carried over. "+advice[key]))
		}
	}
	if len(dockers) > 0 {
		c.notef(s, "Left out as meaning something only to Docker: %s.", strings.Join(dockers, ", "))
	}
	for _, name := range s.CapAdd {
		if !slices.Contains(harmlessCapabilities, strings.TrimPrefix(strings.ToUpper(name), "CAP_")) {
			c.refusef(s, "cap_add", "cap_add asks for %s. %s", name, noPrivileges)
		}
	}
	if len(s.CapAdd) > 0 {
		c.notef(s, "cap_add adds nothing. %s", noPrivileges)
	}
	// The library gives that network to a service that names none.
	if len(s.Networks) > 0 && string(keys["networks"]) != `{"default":null}` {
		c.hasNetworks = true
	}
}

// reachesOutside reports whether Docker would have let a container connect to the internet.
func (c *conversion) reachesOutside(s *service) bool {
	for name := range s.Networks {
		if !c.project.Networks[name].Internal {
			return true
		}
	}
	return s.NetworkMode == "host" || s.NetworkMode == "bridge"
}

// noteCommonDifferences names those that come from no one service.
func (c *conversion) noteCommonDifferences() {
	if c.hasNetworks {
		c.Notes = append(c.Notes, "The file's networks keep no containers apart, and fix no addresses. "+oneNetwork)
	}
	if c.hasChecks {
		c.Notes = append(c.Notes, "A healthcheck runs only while the service starts, and as often as it can. "+
			"Its start_period, interval and retries add up to `limits.start_timeout`.")
	}
	if c.Outbound {
		c.Notes = append(c.Notes, "With `outbound`, the containers reach the internet only over TCP and IPv4.")
	}
	if !c.Sleepless {
		c.Notes = append(c.Notes, "The containers stop when they are idle. Add `sleep: never` if one has timers of its own.")
	}
	c.Notes = append(c.Notes, "A failover kills the containers, so each must write its data to its files before it "+
		"answers. Redis, for one, needs `--appendonly yes`. `driftwell check` tests that.")
}

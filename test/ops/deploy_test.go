package ops

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestTheManifestsFitKubernetesSchemas(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	cmd := exec.Command(harness.Tool(t, "kubernetes-validate"), append([]string{"--strict"}, manifests(t)...)...)
	cmd.Dir = inRepository(t, "deploy/kubernetes")
	if out, err := cmd.CombinedOutput(); err != nil || strings.Contains(string(out), "WARN") {
		t.Errorf("%v\n%s", err, out)
	}
}

func manifests(t *testing.T) []string {
	var kustomization struct{ Resources []string }
	harness.Must(t, yaml.Unmarshal(read(t, "deploy/kubernetes/kustomization.yaml"), &kustomization))
	return kustomization.Resources
}

// An object has those fields of Kubernetes' that decide what a container runs.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Replicas    int
		ServiceName string
		Template    struct {
			Spec struct{ Containers []container }
		}
	}
}

type container struct {
	Args    []string
	EnvFrom []struct{ ConfigMapRef struct{ Name string } }
	Env     []struct {
		Name      string
		ValueFrom struct {
			FieldRef     struct{ FieldPath string }
			SecretKeyRef struct{ Key string }
		}
	}
}

func TestThePodsMakeASecuredCluster(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	var processes []process
	configMaps := map[string]map[string]string{}
	for _, file := range manifests(t) {
		for document := range strings.SplitSeq(string(read(t, "deploy/kubernetes/"+file)), "\n---\n") {
			var o object
			if harness.Must(t, yaml.Unmarshal([]byte(document), &o)); o.Kind == "ConfigMap" {
				configMaps[o.Metadata.Name] = o.Data
			}
			for i := range o.Spec.Replicas {
				c, pod := o.Spec.Template.Spec.Containers[0], fmt.Sprint(o.Metadata.Name, "-", i)
				fields := map[string]string{"metadata.name": pod, "metadata.labels['apps.kubernetes.io/pod-index']": strconv.Itoa(i)}
				fields["metadata.labels['topology.kubernetes.io/zone']"] = fmt.Sprint("zone-", i)
				env := maps.Clone(configMaps[c.EnvFrom[0].ConfigMapRef.Name])
				for _, v := range c.Env {
					env[v.Name] = fields[v.ValueFrom.FieldRef.FieldPath] + secrets[v.ValueFrom.SecretKeyRef.Key]
				}
				processes = append(processes, process{pod + "." + o.Spec.ServiceName + ".tarn.svc", c.Args, env})
			}
		}
	}
	rehearse(t, processes)
}

var assignment = regexp.MustCompile(`(?m)^(\w+)=(.*)$`)

func settings(data []byte) map[string]string {
	all := map[string]string{}
	for _, found := range assignment.FindAllStringSubmatch(string(data), -1) {
		all[found[1]] = found[2]
	}
	return all
}

// units returns what the units run on one of three machines, with the files as they are shipped.
func units(t *testing.T, machine int) (processes []process) {
	env := settings(read(t, "deploy/systemd/cluster.env"))
	for name, value := range settings(read(t, "deploy/systemd/node.env")) {
		env[name] = strings.ReplaceAll(value, "0", strconv.Itoa(machine))
	}
	for _, role := range []string{"catalog", "broker", "compactor"} {
		command := settings(read(t, "deploy/systemd/tarn-"+role+".service"))["ExecStart"]
		processes = append(processes, process{env["HOST"], strings.Fields(command)[1:], env})
	}
	return processes
}

func TestTheUnitsMakeASecuredCluster(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	var processes []process
	for machine := range 3 {
		for _, p := range units(t, machine) {
			for name, secret := range secrets {
				p.env["TARN_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))] = secret
			}
			processes = append(processes, p)
		}
	}
	rehearse(t, processes)
}

func TestTheUnitsDoNotStartUntilTheirSecretsAreFilledIn(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	dir := certificates(t)
	for _, p := range units(t, 0) {
		cmd := p.command(t, func(s string) string { return strings.ReplaceAll(s, tlsDir, dir) })
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "TARN_ADMIN_TOKEN") {
			t.Errorf("%s: %v: %s", p.args[0], err, out)
		}
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("this machine has no systemd")
	}
	for _, role := range []string{"catalog", "broker", "compactor"} {
		name := "tarn-" + role + ".service"
		unit, path := string(read(t, "deploy/systemd/"+name)), filepath.Join(t.TempDir(), name)
		harness.Must(t, os.WriteFile(path, []byte(strings.ReplaceAll(unit, "/usr/local/bin/tarn", harness.Binary(t))), 0o644))
		if out, err := exec.Command("systemd-analyze", "verify", path).CombinedOutput(); err != nil || strings.Contains(string(out), name) {
			t.Errorf("%v: %s", err, out)
		}
	}
}

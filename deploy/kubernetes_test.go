package deploy_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// podSpec is the part of a manifest that decides whether a node starts.
type podSpec struct {
	SecurityContext struct {
		RunAsUser int `yaml:"runAsUser"`
		FSGroup   int `yaml:"fsGroup"`
	} `yaml:"securityContext"`
	Containers     []container
	InitContainers []container `yaml:"initContainers"`
	Volumes        []struct {
		Secret *struct {
			DefaultMode os.FileMode `yaml:"defaultMode"`
		}
	}
}

type container struct {
	Args         []string
	VolumeMounts []struct {
		Name      string
		MountPath string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
}

func (s *site) readPod(file string) podSpec {
	var object struct {
		Spec struct{ Template struct{ Spec podSpec } }
	}
	decoder := yaml.NewDecoder(strings.NewReader(s.read(filepath.Join("kubernetes", file))))
	for err := error(nil); !errors.Is(err, io.EOF); err = decoder.Decode(&object) {
		s.check(err)
	}
	return object.Spec.Template.Spec
}

// mount makes a pod's volumes under a root, with the owners and modes that a kubelet gives them.
func (s *site) mount(root string, pod podSpec, holder string) {
	group := pod.SecurityContext.FSGroup
	for _, m := range pod.Containers[0].VolumeMounts {
		if dir := root + m.MountPath; m.Name != "credentials" {
			s.check(errors.Join(os.MkdirAll(dir, 0o755), os.Chown(dir, 0, group), os.Chmod(dir, 0o777|os.ModeSetgid)))
		}
	}
	key := root + "/etc/tidewater/node.pem"
	s.check(os.MkdirAll(filepath.Dir(key), 0o755))
	s.check(errors.Join(os.WriteFile(key, []byte(s.read(s.credentials(holder))), 0o600), os.Chown(key, 0, group), os.Chmod(key, cmp.Or(pod.Volumes[0].Secret.DefaultMode, 0o644)|0o440)))
}

// The root file system is read-only, and a node that cannot write to /tmp keeps in memory what it would put there.
func TestEveryPodHasAFolderForTemporaryFiles(t *testing.T) {
	for _, file := range []string{"cores/cores.yaml", "receiver/receiver.yaml"} {
		found := false
		for _, m := range (&site{t: t}).readPod(file).Containers[0].VolumeMounts {
			found = found || m.MountPath == "/tmp"
		}
		if !found {
			t.Errorf("%s mounts nothing at /tmp", file)
		}
	}
}

// TestKubernetesPodsStart runs the manifests' containers as processes of their user.
func TestKubernetesPodsStart(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	if os.Geteuid() != 0 {
		t.Skip("only root can give files the owners that they have in a pod")
	}
	s := newSite(t)
	s.guide = s.read("../docs/containers.md")
	s.check(errors.Join(os.Chmod(filepath.Dir(s.dir), 0o755), os.Chmod(s.dir, 0o755)))
	s.follow(adminMachine, "tidewater init --name keelhaul core-0 core-1 core-2 core-3 core-4 core-5 core-6", "tidewater issue receiver depot-0001")
	core := s.readPod("cores/cores.yaml")
	core.InitContainers = s.readPod("new-cores/format.yaml").InitContainers
	machines := nodes[:len(cores)+1]
	probes, release, err := loopback.Reserve(len(machines), 0)
	s.check(err)
	t.Cleanup(release)
	s.runPods(core, machines, probes, "/log")
	s.follow(adminMachine, "tidewater found")
	for i, machine := range machines {
		s.await(machine+" is ready", func() error {
			s.check(s.processes[machine].Exited())
			response, err := http.Get("http://" + probes[i] + "/readyz")
			if err == nil && (response.Body.Close() != nil || response.StatusCode != http.StatusOK) {
				err = errors.New(response.Status)
			}
			return err
		}, func(err error) bool { return err == nil })
	}
	s.follow(adminMachine, "tidewater submit hello")
	s.wantHello()

	backup := s.path("archive")
	_, err = s.try(adminMachine, "tidewater archive --to "+backup)
	s.check(err)
	s.stop(machines...)
	for place := range cores {
		root := s.path("pods", fmt.Sprint("core-", place))
		s.check(errors.Join(os.RemoveAll(root+"/run"), os.CopyFS(root+"/backup", os.DirFS(backup))))
	}
	core.InitContainers = s.readPod("restored-cores/restore.yaml").InitContainers
	s.runPods(core, machines, probes, "/log-2")
	s.follow(adminMachine, "tidewater found")
	s.wantHello()
}

// runPods starts the cores, whose data folders end in log, and the receiver.
func (s *site) runPods(core podSpec, machines, probes []string, log string) {
	var err error
	for i, machine := range machines {
		pod, holder := core, fmt.Sprint("core-", i)
		if i == len(cores) {
			pod, holder = s.readPod("receiver/receiver.yaml"), machine
		}
		root := s.path("pods", holder)
		s.mount(root, pod, holder)
		pairs := []string{"=/", "=" + root + "/", "=:7400", "=" + s.addresses[machine], "=:7401", "=" + probes[i], "/log", log}
		for place, address := range s.coreAddresses() {
			pairs = append(pairs, fmt.Sprintf("core-%d.cores:7400", place), address)
		}
		argv := func(c container) []string {
			return strings.Fields(fmt.Sprintf("setpriv --reuid %d --regid %d --clear-groups %s %s", pod.SecurityContext.RunAsUser, pod.SecurityContext.FSGroup,
				s.path("bin", "tidewater"), strings.NewReplacer(pairs...).Replace(strings.Join(c.Args, " "))))
		}
		for _, c := range pod.InitContainers {
			if output, err := exec.Command(argv(c)[0], argv(c)[1:]...).CombinedOutput(); err != nil {
				s.t.Fatalf("%v: %s", err, output)
			}
		}
		s.processes[machine], err = devcluster.Launch(s.dir, devcluster.Node{Name: machine, Argv: argv(pod.Containers[0])})
		s.check(err)
	}
}

func (s *site) wantHello() {
	if output, err := s.try(adminMachine, "tidewater tail --node depot-0001:7400 --count 1"); output != "hello\n" {
		s.t.Fatalf("tail printed %q: %v", output, err)
	}
}

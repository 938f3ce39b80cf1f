package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tidewater.example/tidewater/internal/rigs/lab/shape"
	"tidewater.example/tidewater/internal/rigs/process"
)

// A rig is the folder, the ports, the links and the server processes of one run.
type rig struct {
	trial
	bin, dir string
	links    *shape.Table
	ports    []string
	cleanups []func()
	sockets  socketCensus

	mu      sync.Mutex // guards servers, which the proxies read
	servers []*server
}

type server struct {
	*process.Process
	gone bool // frozen for good
}

// An endpoint is where a node listens, and where the others reach it.
type endpoint struct{ listen, public string }

// newRig makes a folder inside bin, which holds the programs.
func newRig(t trial, bin string) (*rig, error) {
	dir, err := os.MkdirTemp(bin, "run")
	if err != nil {
		return nil, err
	}
	links, err := layLinks(dir)
	return &rig{trial: t, bin: bin, dir: dir, links: links}, err
}

// onClose registers f to be called when the run is over, at once with the others.
func (r *rig) onClose(f func()) { r.cleanups = append(r.cleanups, f) }

func (r *rig) close() error {
	var closing sync.WaitGroup
	for _, f := range r.cleanups {
		closing.Go(f)
	}
	closing.Wait()
	return os.RemoveAll(r.dir)
}

func (r *rig) path(format string, args ...any) string {
	return filepath.Join(r.dir, fmt.Sprintf(format, args...))
}

// endpoints finds n free loopback ports. With slow links each is behind a proxy
// that places it in region(i).
func (r *rig) endpoints(ctx context.Context, n int, region func(i int) int) ([]endpoint, error) {
	var all []endpoint
	for len(all) < n {
		free, err := r.listen(ctx)
		if err != nil {
			return nil, err
		}
		e := endpoint{free.Addr().String(), free.Addr().String()}
		if r.slowLinks {
			front, err := r.listen(ctx)
			if err != nil {
				return nil, errors.Join(err, free.Close())
			}
			e.public = front.Addr().String()
			if err := r.proxy(ctx, front, e.listen, region(len(all))); err != nil {
				return nil, errors.Join(err, free.Close(), front.Close())
			}
		}
		if err := free.Close(); err != nil {
			return nil, err
		}
		all = append(all, e)
	}
	return all, nil
}

// listen opens a port that this run has not used yet.
func (r *rig) listen(ctx context.Context) (net.Listener, error) {
	for {
		l, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		if addr := l.Addr().String(); !slices.Contains(r.ports, addr) {
			r.ports = append(r.ports, addr)
			return l, nil
		}
		if err := l.Close(); err != nil {
			return nil, err
		}
	}
}

func (r *rig) program(name string) string { return filepath.Join(r.bin, name) }

// execute runs a program to its end.
func execute(ctx context.Context, program string, args ...string) error {
	cmd := exec.CommandContext(ctx, program, args...)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return nil
}

// spawn starts the next server. It dies with this process at the latest.
func (r *rig) spawn(ctx context.Context, program string, args ...string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, err := process.Start(process.Config{Name: program, Argv: append([]string{r.program(program)}, args...), Log: r.path("server%d.log", len(r.servers))})
	if err != nil {
		return err
	}
	r.servers = append(r.servers, &server{Process: p})
	context.AfterFunc(ctx, p.Kill)
	r.onClose(p.Kill)
	return nil
}

// freeze stops a server for d, or for good if d is negative. Its sockets stay
// open, so the others see only silence.
func (r *rig) freeze(ctx context.Context, server int, d time.Duration) {
	s := r.servers[server]
	s.Signal(syscall.SIGSTOP)
	if s.gone = d < 0; !s.gone {
		sleep(ctx, d)
		s.Signal(syscall.SIGCONT)
	}
}

// leader waits until a server leads in the highest term that any has reached.
func (r *rig) leader(ctx context.Context, c electing) (leader int, elections uint64, err error) {
	err = retry(ctx, func(ctx context.Context) error {
		roles, errs := make([]role, len(r.servers)), make([]error, len(r.servers))
		var asking sync.WaitGroup
		for i, s := range r.servers {
			if !s.gone {
				asking.Go(func() { roles[i], errs[i] = c.role(ctx, i) })
			}
		}
		asking.Wait()
		var term uint64
		for _, s := range roles {
			term, elections = max(term, s.term), max(elections, s.elections)
		}
		if leader = slices.IndexFunc(roles, func(s role) bool { return s.leads && s.term == term }); leader < 0 {
			return errors.Join(errors.New("no leader"), errors.Join(errs...))
		}
		return nil
	})
	return leader, elections, err
}

// cpu reads the CPU time so far of this process and of the servers.
func (r *rig) cpu() (own, servers time.Duration, err error) {
	read := func(pid int) time.Duration {
		p, openErr := procfs.NewProc(pid)
		if openErr != nil {
			err = openErr
			return 0
		}
		stat, statErr := p.Stat()
		err = errors.Join(err, statErr)
		return time.Duration(stat.CPUTime() * float64(time.Second))
	}
	for _, s := range r.servers {
		servers += read(s.PID())
	}
	own = read(os.Getpid())
	return own, servers, err
}

package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"syscall"

	"tidewater.example/tidewater/audit/history"
)

// missReceivers kills receivers until the fleet's view misses them, and starts them again.
func (n *nemesis) missReceivers() {
	gone := n.some(n.receivers, n.third())
	n.awaitInView(gone, false)
	n.stop(syscall.SIGKILL, gone...)
	f := n.away(gone)
	f.Kind, f.From = n.kind, now()
	n.awaitInView(gone, true)
	f.To = now()
	n.load.write(func(h *history.History) { h.Faults = append(h.Faults, f) })
	n.start(gone...)
	n.awaitInView(gone, false)
}

// awaitInView waits until `tidewater status --fleet` lists the receivers, all silent or none.
func (n *nemesis) awaitInView(receivers []string, silent bool) {
	type row struct{ Name, State string }
	n.load.eventually("a change in the fleet's view", func() error {
		out, err := exec.CommandContext(n.load.ctx, string(n.program), append([]string{"status", "--fleet", "--json"}, n.load.reach(outside)...)...).Output()
		if err != nil {
			return err
		}
		var view struct{ Nodes []row }
		if err := json.Unmarshal(out, &view); err != nil {
			return err
		}
		for _, name := range receivers {
			if !slices.ContainsFunc(view.Nodes, func(r row) bool { return r.Name == name && (r.State == "silent") == silent }) {
				return fmt.Errorf("%s is to be silent: %v, and the view has %v", name, silent, view.Nodes)
			}
		}
		return nil
	})
}

package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/consensus/record"
)

// authorityFlag names the folder of a cluster's authority.
type authorityFlag struct {
	Authority string `help:"The folder of the cluster's authority." required:"" type:"path" placeholder:"DIR" env:"TIDEWATER_AUTHORITY"`
}

type initCommand struct {
	authorityFlag
	Name      string   `help:"The cluster's name." default:"tidewater"`
	CoreNames []string `arg:"" help:"The names of the 1, 3, 5 or 7 cores, in the order in which --cores will list their addresses (default: core-1 to core-7)." optional:""`
}

func (c *initCommand) Run(context.Context) error {
	// Commas part names too, as they part the addresses in --cores.
	names := strings.Fields(strings.ReplaceAll(strings.Join(c.CoreNames, " "), ",", " "))
	if len(names) == 0 {
		for place := range record.MaxCores {
			names = append(names, fmt.Sprintf("core-%d", place+1))
		}
	}
	folder, err := admin.CreateFolder(c.Authority, c.Name, names)
	if err != nil {
		return err
	}
	fmt.Printf("made cluster %s, with the cores %v\n", folder.Cluster(), names)
	fmt.Printf("their credentials and an operator's are in %s\n", filepath.Dir(folder.CredentialsFile(admin.FirstOperator)))
	fmt.Printf("keep %s safe, and off the nodes: whoever has it owns the cluster\n", c.Authority)
	return nil
}

// Package devcluster keeps a whole cluster in one folder, and runs each of its
// nodes as a process on loopback.
//
//	nodes.json            the nodes, and how to start each
//	credentials/NAME.pem  for each node, "client" and "operator"
//	ca.pem                the authority's certificate; authority.pem has its secrets
//	data/NAME/            a node's data folder
//	logs/NAME.log         what a node printed
package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/network/identity"
)

// The holders of credentials that are not nodes.
const (
	Client   = "client"
	Operator = "operator"
)

// Node is one entry of nodes.json.
type Node struct {
	Name    string        `json:"name"`
	Role    identity.Role `json:"role"`
	PID     int           `json:"pid"`
	API     string        `json:"api"`
	DataDir string        `json:"data_dir"`
	// Argv starts the node, from any folder.
	Argv []string `json:"argv"`
}

// Address returns the node's host:port.
func (n Node) Address() string { return strings.TrimPrefix(n.API, "https://") }

// Nodes is the content of nodes.json: the cores in order, then the receivers.
type Nodes []Node

// Addresses returns the host:port of each node with a role.
func (ns Nodes) Addresses(role identity.Role) []string {
	var addresses []string
	for _, n := range ns {
		if n.Role == role {
			addresses = append(addresses, n.Address())
		}
	}
	return addresses
}

// Find returns the node of a name.
func (ns Nodes) Find(name string) (Node, error) {
	var names []string
	for _, n := range ns {
		if n.Name == name {
			return n, nil
		}
		names = append(names, n.Name)
	}
	return Node{}, fmt.Errorf("no node is named %q; there are %s", name, strings.Join(names, ", "))
}

// CredentialsFile returns where a holder's credentials are kept.
func CredentialsFile(dir, holder string) string {
	return filepath.Join(dir, "credentials", holder+".pem")
}

func nodesFile(dir string) string { return filepath.Join(dir, "nodes.json") }

// Load reads the nodes of the cluster in dir.
func Load(dir string) (Nodes, error) {
	text, err := bounded.ReadFile(nodesFile(dir), bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no cluster; \"tidewater dev --dir %[1]s\" makes one: %w", dir, err)
	}
	if err != nil {
		return nil, err
	}
	var nodes Nodes
	if err := json.Unmarshal(text, &nodes); err != nil {
		return nil, fmt.Errorf("%s: %w", nodesFile(dir), err)
	}
	return nodes, nil
}

package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
)

const (
	drainPollInterval = 250 * time.Millisecond
	// drainTargetTimeout is the time that a node has to hear from a slow sibling, or to learn of its canceled drain.
	drainTargetTimeout = 3 * time.Second
)

func init() { operatorCommand.AddCommand(newOperatorDrainCommand()) }

func newOperatorDrainCommand() *cobra.Command {
	var configFile, caFile string
	var isCanceled bool
	command := &cobra.Command{
		Use:   "drain",
		Short: "Move all replicas of a node to the operator's other nodes",
		Long: `Move all replicas of a running node to the operator's other nodes, and wait until it holds none.

Run it on the node's machine. The node stays drained after a restart, and also if this command is
interrupted, until --cancel. A restart or an upgrade needs no drain.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodeConfig, err := config.Load(configFile)
			if err != nil {
				return err
			}
			if !isCanceled {
				return drainNode(command.Context(), nodeConfig, caFile, command.OutOrStdout())
			}
			if err := node.CancelDrain(nodeConfig); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "The node takes replicas again.")
			return nil
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the node's configuration `file`")
	command.Flags().StringVar(&caFile, "ca-file", "", "a PEM `file` of CAs to trust beside the system's")
	command.Flags().BoolVar(&isCanceled, "cancel", false, "let the node take replicas again")
	requireFlags(command, "config")
	return command
}

// newNodeClientConfig returns the settings for calls to a node from its own machine. They trust the
// system's CAs, and those in caFile, as clients do. caFile defaults to tls_ca_file, and then to the node's own certificates.
func newNodeClientConfig(nodeConfig *config.Node, caFile string) (client.Config, error) {
	manifest, err := config.LoadManifest(nodeConfig.ManifestFile)
	if err != nil {
		return client.Config{}, fmt.Errorf("manifest_file: %w", err)
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return client.Config{}, err
	}
	if caFile = cmp.Or(caFile, nodeConfig.TLSCAFile); caFile == "" {
		chainText, _ := config.ReadTextFile(nodeConfig.TLSCertFile) // The node outlasts a failed renewal of this file.
		roots.AppendCertsFromPEM(chainText)
	} else {
		certificates, err := config.ReadTextFile(caFile)
		if err != nil {
			return client.Config{}, err
		}
		if !roots.AppendCertsFromPEM(certificates) {
			return client.Config{}, fmt.Errorf("%s holds no PEM certificate", caFile)
		}
	}
	return client.Config{URLs: []string{nodeConfig.APIURL}, ClusterID: api.Hash(manifest.ComputeClusterID()), RootCAs: roots, Timeout: statusTimeout}, nil
}

func drainNode(ctx context.Context, nodeConfig *config.Node, caFile string, output io.Writer) error {
	settings, err := newNodeClientConfig(nodeConfig, caFile)
	if err != nil {
		return err
	}
	c, err := client.Connect(ctx, settings)
	if err != nil {
		return fmt.Errorf("the node must be running at api_url = %q: %w", nodeConfig.APIURL, err)
	}
	defer c.Close()
	status, err := waitForDrainTarget(ctx, c, nodeConfig.APIURL)
	if err != nil {
		return err
	}
	if err := node.StartDrain(nodeConfig); err != nil {
		return err
	}
	if err := waitUntilDrained(ctx, c, nodeConfig.APIURL, output); err != nil {
		return fmt.Errorf("stopped waiting, and the node keeps draining: %w", err)
	}
	fmt.Fprintf(output, "Node %s is drained and can be stopped.\n", status.Node)
	return nil
}

// listSiblings returns the other connected nodes of the operator.
func listSiblings(status *api.NodeStatus) []api.PeerStatus {
	operator, _, _ := strings.Cut(status.Node, ".")
	return slices.DeleteFunc(slices.Clone(status.Peers), func(peer api.PeerStatus) bool {
		return peer.Node == status.Node || !strings.HasPrefix(peer.Node, operator+".")
	})
}

// checkDrainTarget returns an error with the reason and the remedy if no responsive sibling takes replicas.
func checkDrainTarget(status *api.NodeStatus) error {
	siblings := listSiblings(status)
	targets := slices.DeleteFunc(slices.Clone(siblings), func(peer api.PeerStatus) bool { return peer.IsDraining })
	switch operator, _, _ := strings.Cut(status.Node, "."); {
	case len(siblings) == 0:
		return fmt.Errorf("node %s is the only running node of operator %s, or cannot reach the others: start another one, or check its link", status.Node, operator)
	case len(targets) == 0:
		return fmt.Errorf("every other connected node of operator %s is drained or draining: run drain --cancel on one, or start another one", operator)
	case !slices.ContainsFunc(targets, func(peer api.PeerStatus) bool { return peer.IsResponsive }):
		return fmt.Errorf("node %s is connected, but its status is late: if this lasts, check its load and its link", targets[0].Node)
	}
	return nil
}

// statusGetter is the part of client.Client that a drain polls.
type statusGetter interface {
	GetStatus(ctx context.Context, nodeURL string) (*api.NodeStatus, error)
}

// waitForDrainTarget returns the node's status once a sibling takes its replicas.
func waitForDrainTarget(ctx context.Context, c statusGetter, nodeURL string) (*api.NodeStatus, error) {
	for deadline := time.Now().Add(drainTargetTimeout); ; time.Sleep(drainPollInterval) {
		status, err := c.GetStatus(ctx, nodeURL)
		if err != nil {
			return nil, err
		}
		switch err := checkDrainTarget(status); {
		case err == nil || len(status.Replicas) == 0 && len(listSiblings(status)) > 0:
			return status, nil
		case len(listSiblings(status)) == 0 || time.Now().After(deadline):
			return nil, err
		}
	}
}

// waitUntilDrained prints each change of progress. It keeps waiting while the node restarts.
func waitUntilDrained(ctx context.Context, c statusGetter, nodeURL string, output io.Writer) error {
	for previous := ""; ; {
		progress := "The node does not answer."
		if status, err := c.GetStatus(ctx, nodeURL); err == nil && status.IsDrained() {
			return nil
		} else if err == nil {
			progress = fmt.Sprintf("Replicas left: %d", len(status.Replicas))
			if err := checkDrainTarget(status); err != nil && len(status.Replicas) > 0 {
				progress += fmt.Sprintf(" (%v)", err)
			} else if len(status.Replicas) == 0 && status.IsSiblingMissingHistory {
				progress += " (another node is unreachable, or is still copying history segments)"
			}
		}
		if progress != previous && ctx.Err() == nil {
			previous = progress
			fmt.Fprintln(output, progress)
		}
		if ctxtime.Sleep(ctx, drainPollInterval) != nil {
			return ctx.Err()
		}
	}
}

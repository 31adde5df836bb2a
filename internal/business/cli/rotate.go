package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

type rotateOptions struct {
	prefix      string
	isConfirmed bool
}

func newAgentCommand() *cobra.Command {
	return newParentCommand("agent", "Replace or remove an agent's key in all its wallets",
		defineRotation(&cobra.Command{Use: "rotate OLD_KEY NEW_KEY", Short: "Replace an agent's key in all its wallets", Args: requireArguments(2)}),
		defineRotation(&cobra.Command{Use: "revoke KEY", Short: "Remove an agent's key from all its wallets", Args: requireArguments(1)}))
}

func defineRotation(command *cobra.Command) *cobra.Command {
	var options rotateOptions
	command.Flags().StringVar(&options.prefix, "prefix", "", "change only wallets whose IDs start with this `text`")
	addYesFlag(command, &options.isConfirmed)
	return defineRemote(command, func(s *session, arguments []string) error { return s.rotateAgent(arguments, &options) })
}

// rotateAgent takes the old key and, optionally, the new one.
func (s *session) rotateAgent(keyReferences []string, options *rotateOptions) error {
	keys, err := s.resolvePublicKeys("agent", keyReferences)
	if err != nil {
		return err
	}
	rotation := api.AgentRotation{OldKey: keys[0]}
	if len(keys) > 1 {
		rotation.NewKey = &keys[1]
	}
	// A wallet can get the key while the command runs, so only a search that finds none ends it.
	for hasRotated := false; ; hasRotated = true {
		// The pending changes come first, so one that takes effect between the two lists is in at least one.
		changeIDs, err := s.findChangesWithAgent(rotation.OldKey, options.prefix)
		var batches [][]string
		if err == nil {
			batches, err = s.findAgentWallets(rotation.OldKey, options.prefix)
		}
		switch {
		case err != nil && hasRotated:
			return &exitError{exitOutcomeUnknown, fmt.Errorf("search for further wallets of key %s: %w; repeat this command", rotation.OldKey, err)}
		case err != nil:
			return err
		case len(batches) == 0 && len(changeIDs) > 0:
			return &exitError{exitConflict, fmt.Errorf("key %s is not an agent, but these pending changes would make it one; "+
				"do not sign them: %s", rotation.OldKey, strings.Join(changeIDs, ", "))}
		case len(batches) == 0 && hasRotated:
			return nil
		case len(batches) == 0:
			return api.NewProblem(api.ProblemNotFound, "key %s is an agent of no wallet with the prefix %q", rotation.OldKey, options.prefix)
		case len(changeIDs) > 0:
			s.printMessage("These pending changes also have key %s as an agent: %s", rotation.OldKey, strings.Join(changeIDs, ", "))
		}
		if err := s.sendRotations(rotation, batches, options); err != nil {
			return err
		}
	}
}

// sendRotations asks for a confirmation, and sends rotation for each batch of wallets.
func (s *session) sendRotations(rotation api.AgentRotation, batches [][]string, options *rotateOptions) error {
	rotation.Wallets = slices.Concat(batches...)
	s.printContext(strings.Join(rotation.Wallets, "\n") + "\n")
	if err := s.confirm(options.isConfirmed, review.Summarize(&api.Change{Kind: api.ChangeRotateAgent, Rotation: &rotation})+"?"); err != nil {
		return err
	}
	return sendChanges(s, batches, func(wallets []string) error {
		rotation.Wallets = wallets
		return s.printOutcome(s.client.RotateAgent(s.ctx, s.business, rotation), rotation, "%d wallets no longer have agent %s.", len(wallets), rotation.OldKey)
	})
}

// findAgentWallets returns the IDs of agent's wallets, in batches that each fit one change.
func (s *session) findAgentWallets(agent api.Key, prefix string) ([][]string, error) {
	var batches walletBatches[string]
	for wallet, err := range s.client.ListWalletPolicies(s.business, prefix).All(s.ctx) {
		if err != nil {
			return nil, err
		}
		if slices.Contains(wallet.Policy.Agents, agent) {
			batches.add(wallet.ID, &wallet.Policy)
		}
	}
	return batches.items, nil
}

// findChangesWithAgent returns the abbreviated IDs of the pending changes that list agent for a wallet whose ID has prefix.
func (s *session) findChangesWithAgent(agent api.Key, prefix string) (ids []string, err error) {
	hasPrefix := func(walletID string) bool { return strings.HasPrefix(walletID, prefix) }
	hasAgent := func(wallet api.NewWallet) bool {
		return hasPrefix(wallet.ID) && slices.Contains(wallet.Policy.Agents, agent)
	}
	for change, err := range s.client.ListChanges(s.business).All(s.ctx) {
		if err != nil {
			return nil, err
		}
		if rotation := change.Rotation; slices.ContainsFunc(change.Wallets, hasAgent) ||
			change.WalletPolicy != nil && hasAgent(api.NewWallet{ID: change.Wallet, Policy: *change.WalletPolicy}) ||
			rotation != nil && rotation.NewKey != nil && *rotation.NewKey == agent && slices.ContainsFunc(rotation.Wallets, hasPrefix) {
			ids = append(ids, abbreviateID(change.ID))
		}
	}
	return ids, nil
}

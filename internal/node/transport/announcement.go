package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

const (
	announcementDomain = "cuvane-announcement-v1\n"
	maxAddressLength   = 300
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// announcement is an operator's signed statement of where one of its nodes is. Of two
// announcements for a node, the one with the higher KeyEpoch holds, and then the one with the higher Sequence.
type announcement struct {
	Node        cluster.NodeID `json:"node"`
	KeyEpoch    api.KeyEpoch   `json:"key_epoch"`
	Sequence    uint64         `json:"sequence"`
	PeerAddress string         `json:"peer_address"`
	APIURL      string         `json:"api_url"`
	Signature   [64]byte       `json:"signature"`
}

func signAnnouncement(clusterID cluster.ID, signer *secrets.Credentials, node NodeInfo, sequence uint64) announcement {
	message := announcement{Node: node.ID, KeyEpoch: signer.Manifest.Epoch, Sequence: sequence, PeerAddress: node.PeerAddress, APIURL: node.APIURL}
	message.Signature = signer.Manifest.SignStatement(signer.Identity, message.encodeStatement(clusterID))
	return message
}

func (a announcement) encodeStatement(clusterID cluster.ID) []byte {
	statement := append([]byte(announcementDomain), clusterID[:]...)
	statement = binary.BigEndian.AppendUint16(statement, uint16(a.Node))
	statement = binary.BigEndian.AppendUint64(statement, a.Sequence)
	statement = binary.AppendUvarint(statement, uint64(len(a.PeerAddress)))
	return append(statement, a.PeerAddress+a.APIURL...)
}

func (a announcement) getNodeInfo() NodeInfo {
	return NodeInfo{ID: a.Node, PeerAddress: a.PeerAddress, APIURL: a.APIURL}
}

func (a announcement) verify(manifest *cluster.Manifest, clusterID cluster.ID) error {
	if err := a.getNodeInfo().validate(); err != nil {
		return fmt.Errorf("invalid announcement: %w", err)
	}
	if a.KeyEpoch != manifest.Epoch || !manifest.VerifyStatement(a.Node.Operator(), a.encodeStatement(clusterID), a.Signature) {
		return fmt.Errorf("announcement of node %s has an invalid signature", a.Node)
	}
	return nil
}

func (n NodeInfo) validate() error {
	if err := checkNodeID(n.ID); err != nil {
		return err
	}
	if err := CheckPeerAddress(n.PeerAddress); err != nil {
		return fmt.Errorf("peer address %.300q: %w", n.PeerAddress, err)
	}
	if err := CheckAPIURL(n.APIURL); err != nil {
		return fmt.Errorf("API URL %.300q: %w", n.APIURL, err)
	}
	return nil
}

func isValidNodeID(id cluster.NodeID) bool {
	return id.IsValid() && id.Number() <= cluster.MaxNodeNumber
}

func checkNodeID(id cluster.NodeID) error {
	if !isValidNodeID(id) {
		return fmt.Errorf("node ID %s: expected 1.1 to %d.%d", id, cluster.OperatorCount, cluster.MaxNodeNumber)
	}
	return nil
}

// CheckPeerAddress returns an error unless address is a host and port that a peer could dial.
func CheckPeerAddress(address string) error {
	host, port, splitError := net.SplitHostPort(address)
	number, portError := strconv.ParseUint(port, 10, 16)
	if splitError != nil || portError != nil || number == 0 || !isValidHost(host) || len(address) > maxAddressLength {
		return errors.New("expected host:port, with a host name or a specific IP address and a port from 1 to 65535")
	}
	return nil
}

// CheckAPIURL returns an error unless text is an HTTPS URL of only a host and an optional port.
func CheckAPIURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host != strings.TrimPrefix(text, "https://") || !isValidHost(parsed.Hostname()) || len(text) > maxAddressLength {
		return errors.New("expected https://host or https://host:port")
	}
	return nil
}

func isValidHost(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return !address.IsUnspecified() && address.Zone() == ""
	}
	return hostNamePattern.MatchString(host)
}

package evm

import (
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// structType is an EIP-712 struct type whose fields are all atomic or strings.
type structType struct {
	name string
	hash word
	// definition is the type's entry in the typed data's "types", and readDefinition accepts only that.
	definition     string
	readDefinition valueReader
}

var (
	domainType = newStructType("EIP712Domain", "string name", "string version", "uint256 chainId", "address verifyingContract")

	authorizationType = newStructType("TransferWithAuthorization",
		"address from", "address to", "uint256 value", "uint256 validAfter", "uint256 validBefore", "bytes32 nonce")
)

func newStructType(name string, fields ...string) *structType {
	var definitions []string
	var readers []valueReader
	for _, field := range fields {
		fieldType, fieldName, _ := strings.Cut(field, " ")
		definitions = append(definitions, fmt.Sprintf(`{"name":%q,"type":%q}`, fieldName, fieldType))
		readers = append(readers, readObject(member{name: "name", read: readConstant(fieldName)}, member{name: "type", read: readConstant(fieldType)}))
	}
	return &structType{
		name: name, hash: computeKeccak(fmt.Appendf(nil, "%s(%s)", name, strings.Join(fields, ","))),
		definition: fmt.Sprintf("%q:[%s]", name, strings.Join(definitions, ",")), readDefinition: readTuple(readers...),
	}
}

// hashStruct is EIP-712's hashStruct of a value with the given encoded fields.
func (t *structType) hashStruct(fields ...word) word {
	const maxFieldCount = 6 // A constant capacity keeps the encoding on the stack.
	encoding := append(make([]byte, 0, (1+maxFieldCount)*wordSize), t.hash[:]...)
	for i := range fields {
		encoding = append(encoding, fields[i][:]...)
	}
	return computeKeccak(encoding)
}

// domain is an EIP-712 domain.
type domain struct {
	tokenName, tokenVersion string
	chainID                 uint256.Int
	token                   api.Address
	// separator is the hash of the other fields.
	separator word
}

func (d *domain) computeSeparator() word {
	return domainType.hashStruct(
		computeKeccak([]byte(d.tokenName)), computeKeccak([]byte(d.tokenVersion)), d.chainID.Bytes32(), encodeAddress(d.token))
}

// authorization is an EIP-3009 TransferWithAuthorization with its domain.
type authorization struct {
	*domain

	from, to api.Address
	value    uint256.Int
	// The token accepts the authorization in blocks whose Unix time lies strictly between these.
	validAfter, validBefore uint256.Int
	nonce                   word
	// definesDomain says that "types" lists EIP712Domain, which does not affect the hash.
	definesDomain bool
}

func decodeAuthorization(data []byte) (*authorization, error) {
	a := &authorization{domain: new(domain)}
	readDomainDefinition := func(tokens *jsontext.Decoder) error {
		a.definesDomain = true
		return domainType.readDefinition(tokens)
	}
	err := readDocument(data, readObject(
		member{name: "types", read: readObject(
			member{name: domainType.name, read: readDomainDefinition, isOptional: true},
			member{name: authorizationType.name, read: authorizationType.readDefinition},
		)},
		member{name: "primaryType", read: readConstant(authorizationType.name)},
		member{name: "domain", read: readObject(
			member{name: "name", read: readText(&a.tokenName)},
			member{name: "version", read: readText(&a.tokenVersion)},
			member{name: "chainId", read: readInteger(&a.chainID)},
			member{name: "verifyingContract", read: readAddress(&a.token)},
		)},
		member{name: "message", read: readObject(
			member{name: "from", read: readAddress(&a.from)},
			member{name: "to", read: readAddress(&a.to)},
			member{name: "value", read: readInteger(&a.value)},
			member{name: "validAfter", read: readInteger(&a.validAfter)},
			member{name: "validBefore", read: readInteger(&a.validBefore)},
			member{name: "nonce", read: readWord(&a.nonce)},
		)},
	))
	a.separator = a.computeSeparator()
	return a, err
}

func (a *authorization) computeHash() word {
	message := authorizationType.hashStruct(
		encodeAddress(a.from), encodeAddress(a.to), a.value.Bytes32(), a.validAfter.Bytes32(), a.validBefore.Bytes32(), a.nonce)
	return computeKeccak(append(append(append(make([]byte, 0, 2+2*wordSize), 0x19, 0x01), a.separator[:]...), message[:]...))
}

// check refuses an authorization that can no longer be used, because its signature would count against
// the wallet's caps without ever moving money.
func (a *authorization) check(c *Chain, transfer chain.Transfer, limits chain.Limits) *api.Reason {
	if reason := c.checkTransfer(&a.chainID, a.token, a.to, &a.value, transfer); reason != nil {
		return reason
	}
	now, maxSeconds := uint64(max(limits.Now, 0)/1000), uint64(limits.MaxValidity/time.Second)
	switch {
	case a.tokenName != c.settings.TokenName || a.tokenVersion != c.settings.TokenVersion:
		return newReason(api.ReasonTransactionMismatch, "domain has name %.80q and version %.80q, expected %q and %q",
			a.tokenName, a.tokenVersion, c.settings.TokenName, c.settings.TokenVersion)
	case a.from != transfer.Wallet:
		return newReason(api.ReasonTransactionMismatch, "message.from is %s, but the wallet is %s", a.from, transfer.Wallet)
	case !a.validAfter.Lt(&a.validBefore):
		return newReason(api.ReasonTransactionInvalid, "message.validAfter %s is not before message.validBefore %s", &a.validAfter, &a.validBefore)
	case !a.validBefore.GtUint64(now):
		return newReason(api.ReasonTransactionInvalid, "message.validBefore %s has passed: the cluster's Unix time is %d", &a.validBefore, now)
	case a.validBefore.GtUint64(now + maxSeconds):
		return newReason(api.ReasonFeeLimitExceeded, "message.validBefore %s is more than the max_authorization_seconds of %d after the cluster's Unix time %d",
			&a.validBefore, maxSeconds, now)
	}
	return nil
}

func (a *authorization) describeTerms() chain.Accepted {
	return chain.Accepted{ValidUntil: int64(a.validBefore.Uint64()) * 1000, Nonce: a.nonce[:]}
}

package policy

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// The first byte of an encoded policy. A policy has a later version only if it needs it, so every other one keeps
// its bytes and its hash.
const (
	formatVersion = 1
	// feeCapFormatVersion starts a wallet policy that sets a daily fee cap.
	feeCapFormatVersion = 2
	// walletFieldsVersion starts a wallet policy that has codec.Fields, which the daily fee caps follow.
	walletFieldsVersion = 3
	// businessFieldsVersion starts a business policy that has codec.Fields.
	businessFieldsVersion = 2
)

// The tags of a business policy's codec.Fields.
const (
	tagReaders codec.FieldTag = iota + 1
	tagPeople
	tagPayeeNames
	tagMonthlyCap
	tagGroups
	tagWithdrawalDelay
	tagLimit
)

// The tags of a wallet policy's codec.Fields.
const (
	tagUnlistedPayees codec.FieldTag = iota + 1
	tagAgentLimits
	tagTierApprovers
	tagGroup
	tagInternalTransfers
	walletTagLimit
)

// These bound encoded sizes, so that a large policy needs one allocation.
const (
	maxAddressSize = 1 + len(api.Address{}.Bytes)
	maxFixedSize   = 256
)

// AppendBusiness appends the stored form of a valid document. Lists keep their order.
func AppendBusiness(data []byte, document *api.BusinessPolicy) []byte {
	var fields codec.Fields
	if len(document.Readers) > 0 {
		fields = fields.With(tagReaders, codec.AppendKeys(nil, document.Readers))
	}
	fields = fields.With(tagPeople, encodePeople(document.People)).With(tagPayeeNames, encodePayeeNames(document.PayeeNames))
	if fields = fields.With(tagGroups, encodeGroups(document.Groups)); document.MonthlyCap != nil {
		fields = fields.With(tagMonthlyCap, binary.AppendUvarint(nil, uint64(*document.MonthlyCap)))
	}
	if seconds := document.WithdrawalDelaySeconds; seconds != 0 {
		fields = fields.With(tagWithdrawalDelay, appendAddresses(binary.AppendUvarint(nil, uint64(seconds)), document.WithdrawalPayees))
	}
	if fields == "" {
		data = append(data, formatVersion)
	} else {
		data = codec.AppendBytes(append(data, businessFieldsVersion), fields)
	}
	data = binary.AppendUvarint(data, document.Version)
	data = binary.AppendUvarint(codec.AppendKeys(data, document.Admins), uint64(document.AdminQuorum))
	data = appendOptional(codec.AppendKeys(data, document.Approvers), document.DailyCap)
	data = binary.AppendUvarint(data, uint64(len(document.PayeeLists)))
	for _, name := range slices.Sorted(maps.Keys(document.PayeeLists)) {
		data = appendAddresses(codec.AppendBytes(data, name), document.PayeeLists[name])
	}
	return codec.AppendBool(data, document.Frozen)
}

// ReadBusiness reads what AppendBusiness wrote.
func ReadBusiness(d *codec.Decoder) *api.BusinessPolicy {
	var fields codec.Fields
	if d.ReadVersion(businessFieldsVersion) == businessFieldsVersion {
		if fields = d.ReadSizedFields(tagLimit); fields == "" {
			d.Fail("business policy of format version 2 has no tagged field")
		}
	}
	document := &api.BusinessPolicy{
		Version:     d.ReadUvarint(),
		Admins:      d.ReadKeys(),
		AdminQuorum: int(d.ReadUvarint()),
		Approvers:   d.ReadKeys(),
		DailyCap:    readOptional[api.Amount](d),
	}
	if listCount := d.ReadCount(2); listCount > 0 {
		document.PayeeLists = make(map[string][]api.Address, listCount)
		for range listCount {
			name := d.ReadString()
			document.PayeeLists[name] = readAddresses(d, nil)
		}
	}
	document.Frozen = d.ReadBool()
	d.DecodeField(fields, tagReaders, func(field *codec.Decoder) { document.Readers = field.ReadKeys() })
	d.DecodeField(fields, tagPeople, func(field *codec.Decoder) { document.People = readPeople(field) })
	d.DecodeField(fields, tagPayeeNames, func(field *codec.Decoder) { document.PayeeNames = readPayeeNames(field) })
	d.DecodeField(fields, tagMonthlyCap, func(field *codec.Decoder) { document.MonthlyCap = new(api.Amount(field.ReadUvarint())) })
	d.DecodeField(fields, tagGroups, func(field *codec.Decoder) { document.Groups = readGroups(field) })
	d.DecodeField(fields, tagWithdrawalDelay, func(field *codec.Decoder) {
		document.WithdrawalDelaySeconds, document.WithdrawalPayees = uint32(field.ReadUvarint()), readAddresses(field, nil)
	})
	return document
}

// AppendWallet appends the stored form of a valid document. Lists keep their order, and expiry
// times are rounded down to milliseconds.
func AppendWallet(data []byte, document *api.WalletPolicy) []byte {
	data = slices.Grow(data, maxFixedSize+len(document.Agents)*len(api.Key{})+len(document.Payees)*maxAddressSize)
	switch fields := encodeWalletFields(document); {
	case fields != "":
		data = appendFeeCaps(codec.AppendBytes(append(data, walletFieldsVersion), fields), document)
	case SetsFeeCap(document):
		data = appendFeeCaps(append(data, feeCapFormatVersion), document)
	default:
		data = append(data, formatVersion)
	}
	data = binary.AppendUvarint(data, document.Version)
	data = appendAddresses(codec.AppendKeys(data, document.Agents), document.Payees)
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(document.PerPaymentLimit)), uint64(document.DailyCap))
	data = codec.AppendBool(data, document.Frozen)
	data = appendOptional(appendOptional(data, document.PayeeDailyCap), document.MonthlyCap)
	data = appendOptional(appendOptional(data, document.Rolling24HourCap), document.PaymentsPerMinute)
	data = appendOptional(appendOptional(data, document.ApprovalTimeoutSeconds), document.MaxFeeLamports)
	data = appendOptional(appendOptional(data, document.MaxFeeWei), document.MaxAuthorizationSeconds)
	data = binary.AppendUvarint(data, uint64(len(document.Approvals)))
	for _, tier := range document.Approvals {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(tier.Above)), uint64(tier.Required))
	}
	data = binary.AppendUvarint(data, uint64(len(document.PayeeLists)))
	for _, name := range document.PayeeLists {
		data = codec.AppendBytes(data, name)
	}
	data = binary.AppendUvarint(data, uint64(len(document.AgentExpiry)))
	for _, key := range slices.SortedFunc(maps.Keys(document.AgentExpiry), compareKeys) {
		data = binary.AppendVarint(append(data, key[:]...), document.AgentExpiry[key].UnixMilli())
	}
	return data
}

func appendFeeCaps(data []byte, document *api.WalletPolicy) []byte {
	return appendOptional(appendOptional(data, document.DailyFeeCapLamports), document.DailyFeeCapWei)
}

func encodeWalletFields(document *api.WalletPolicy) (fields codec.Fields) {
	if limits := document.UnlistedPayees; limits != nil {
		fields = fields.With(tagUnlistedPayees, codec.AppendUvarints(nil, uint64(limits.PerPaymentLimit), uint64(limits.DailyCap), uint64(limits.RequiredApprovals)))
	}
	if transfers := document.InternalTransfers; transfers != nil {
		fields = fields.With(tagInternalTransfers, codec.AppendBytes(nil, transfers.WalletPrefix))
	}
	if fields = fields.With(tagTierApprovers, encodeTierApprovers(document)).With(tagGroup, []byte(document.Group)); len(document.AgentLimits) == 0 {
		return fields
	}
	var data []byte
	for _, key := range slices.SortedFunc(maps.Keys(document.AgentLimits), compareKeys) {
		limits := document.AgentLimits[key]
		data = appendOptional(appendOptional(append(data, key[:]...), limits.DailyCap), limits.TotalCap)
	}
	return fields.With(tagAgentLimits, data)
}

func decodeWalletFields(d *codec.Decoder, fields codec.Fields, document *api.WalletPolicy) {
	d.DecodeField(fields, tagUnlistedPayees, func(field *codec.Decoder) {
		document.UnlistedPayees = &api.UnlistedPayees{
			PerPaymentLimit: api.Amount(field.ReadUvarint()), DailyCap: api.Amount(field.ReadUvarint()), RequiredApprovals: int(field.ReadUvarint()),
		}
	})
	document.Group = string(fields.Get(tagGroup))
	d.DecodeField(fields, tagInternalTransfers, func(field *codec.Decoder) {
		document.InternalTransfers = &api.InternalTransfers{WalletPrefix: field.ReadString()}
	})
	d.DecodeField(fields, tagTierApprovers, func(field *codec.Decoder) { readTierApprovers(field, document.Approvals) })
	d.DecodeField(fields, tagAgentLimits, func(field *codec.Decoder) {
		for document.AgentLimits = make(map[api.Key]api.AgentLimits); field.Len() > 0; {
			var key api.Key
			field.ReadFixed(key[:])
			document.AgentLimits[key] = api.AgentLimits{DailyCap: readOptional[api.Amount](field), TotalCap: readOptional[api.Amount](field)}
		}
	})
}

// ReadWallet reads what AppendWallet wrote.
func ReadWallet(d *codec.Decoder) *api.WalletPolicy { return &new(WalletBuffer).Read(d).WalletPolicy }

// Read is NewWallet of ReadWallet, in the memory of b.
func (b *WalletBuffer) Read(d *codec.Decoder) *Wallet {
	var feeCapLamports, feeCapWei *uint64
	var fields codec.Fields
	switch d.ReadVersion(walletFieldsVersion) {
	case walletFieldsVersion:
		if fields, feeCapLamports, feeCapWei = d.ReadSizedFields(walletTagLimit), readOptionalInto(d, &b.fees[0]), readOptionalInto(d, &b.fees[1]); fields == "" {
			d.Fail("wallet policy of format version 3 has no tagged field")
		}
	case feeCapFormatVersion:
		if feeCapLamports, feeCapWei = readOptionalInto(d, &b.fees[0]), readOptionalInto(d, &b.fees[1]); feeCapLamports == nil && feeCapWei == nil {
			d.Fail("wallet policy of format version 2 has no fee cap")
		}
	}
	document := &b.wallet.WalletPolicy
	*document = api.WalletPolicy{
		DailyFeeCapLamports:     feeCapLamports,
		DailyFeeCapWei:          feeCapWei,
		Version:                 d.ReadUvarint(),
		Agents:                  readKeys(d, b.agents[:]),
		Payees:                  readAddresses(d, b.payees[:]),
		PerPaymentLimit:         api.Amount(d.ReadUvarint()),
		DailyCap:                api.Amount(d.ReadUvarint()),
		Frozen:                  d.ReadBool(),
		PayeeDailyCap:           readOptionalInto(d, &b.amounts[0]),
		MonthlyCap:              readOptionalInto(d, &b.amounts[1]),
		Rolling24HourCap:        readOptionalInto(d, &b.amounts[2]),
		PaymentsPerMinute:       readOptionalInto(d, &b.counts[0]),
		ApprovalTimeoutSeconds:  readOptionalInto(d, &b.counts[1]),
		MaxFeeLamports:          readOptionalInto(d, &b.fees[2]),
		MaxFeeWei:               readOptionalInto(d, &b.fees[3]),
		MaxAuthorizationSeconds: readOptionalInto(d, &b.counts[2]),
	}
	if tierCount := d.ReadCount(2); tierCount > 0 {
		document.Approvals = slices.Clip(resizeList(b.tiers[:], tierCount))
	}
	for i := range document.Approvals {
		document.Approvals[i] = api.ApprovalTier{Above: api.Amount(d.ReadUvarint()), Required: int(d.ReadUvarint())}
	}
	for range d.ReadCount(1) {
		document.PayeeLists = append(document.PayeeLists, d.ReadString())
	}
	if expiryCount := d.ReadCount(len(api.Key{})); expiryCount > 0 {
		document.AgentExpiry = make(map[api.Key]time.Time, expiryCount)
		for range expiryCount {
			var key api.Key
			d.ReadFixed(key[:])
			document.AgentExpiry[key] = time.UnixMilli(d.ReadVarint()).UTC()
		}
	}
	if fields != "" {
		decodeWalletFields(d, fields, document)
	}
	b.wallet.payees.addresses = document.Payees
	return &b.wallet
}

// HashBusiness identifies a policy by value: an absent field equals its default.
func HashBusiness(document *api.BusinessPolicy) api.Hash {
	_, hash := EncodeBusiness(document)
	return hash
}

// EncodeBusiness returns the results of AppendBusiness and HashBusiness, with one buffer for both.
func EncodeBusiness(document *api.BusinessPolicy) ([]byte, api.Hash) {
	explicit := *document
	explicit.AdminQuorum = max(explicit.AdminQuorum, DefaultAdminQuorum)
	size := maxFixedSize + (len(document.Admins)+len(document.Approvers)+len(document.Readers))*len(api.Key{})
	for name, addresses := range document.PayeeLists {
		size += len(name) + 2*binary.MaxVarintLen32 + len(addresses)*maxAddressSize
	}
	data := AppendBusiness(make([]byte, 0, size), &explicit)
	hash := sha256.Sum256(data)
	return AppendBusiness(data[:0], document), hash
}

// HashWallet identifies a policy by value: an absent field equals its default.
func HashWallet(document *api.WalletPolicy) api.Hash {
	_, hash := AppendAndHashWallet(nil, document)
	return hash
}

// AppendAndHashWallet returns the results of AppendWallet and HashWallet, with one buffer for both.
func AppendAndHashWallet(data []byte, document *api.WalletPolicy) ([]byte, api.Hash) {
	explicit := *document
	explicit.ApprovalTimeoutSeconds = new(getOrDefault(document.ApprovalTimeoutSeconds, DefaultApprovalTimeoutSeconds))
	explicit.MaxFeeLamports = new(getOrDefault(document.MaxFeeLamports, DefaultMaxFeeLamports))
	explicit.MaxFeeWei = new(getOrDefault(document.MaxFeeWei, DefaultMaxFeeWei))
	explicit.MaxAuthorizationSeconds = new(getOrDefault(document.MaxAuthorizationSeconds, DefaultMaxAuthorizationSeconds))
	start := len(data)
	data = AppendWallet(data, &explicit)
	hash := sha256.Sum256(data[start:])
	return AppendWallet(data[:start], document), hash
}

func appendOptional[T ~uint32 | ~uint64](data []byte, value *T) []byte {
	if data = codec.AppendBool(data, value != nil); value != nil {
		data = binary.AppendUvarint(data, uint64(*value))
	}
	return data
}

func readOptional[T ~uint32 | ~uint64](d *codec.Decoder) *T { return readOptionalInto(d, new(T)) }

func appendAddresses(data []byte, addresses []api.Address) []byte {
	data = binary.AppendUvarint(slices.Grow(data, binary.MaxVarintLen32+len(addresses)*maxAddressSize), uint64(len(addresses)))
	for _, address := range addresses {
		data = codec.AppendAddress(data, address)
	}
	return data
}

// readOptionalInto returns value or nil.
func readOptionalInto[T ~uint32 | ~uint64](d *codec.Decoder, value *T) *T {
	if !d.ReadBool() {
		return nil
	}
	*value = T(d.ReadUvarint())
	return value
}

// readKeys is codec.Decoder.ReadKeys with the argument buffer of resizeList.
func readKeys(d *codec.Decoder, buffer []api.Key) []api.Key {
	keys := slices.Clip(resizeList(buffer, d.ReadCount(len(api.Key{}))))
	for i := range keys {
		d.ReadFixed(keys[i][:])
	}
	return keys
}

func readAddresses(d *codec.Decoder, buffer []api.Address) []api.Address {
	addresses := slices.Clip(resizeList(buffer, d.ReadCount(api.ChainBase.AddressSize())))
	for i := range addresses {
		addresses[i] = d.ReadAddress()
	}
	return addresses
}

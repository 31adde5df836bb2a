package query

import (
	"encoding/hex"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// ListRepeatedFreezes is for admins and readers. Its order is by wallet ID, and the business comes first.
func (r *Lister) ListRepeatedFreezes(cursor string, limit int) (page api.Page[api.RepeatedFreeze], err error) {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return page, err
	}
	firstSuffix, err := hex.DecodeString(cursor)
	if err != nil {
		return page, newInvalidCursor(cursor)
	}
	prefix := r.store.MakeBusinessKey(state.PrefixRepeatedFreeze, b.Number)
	r.store.Scan(prefix, firstSuffix, false, func(key, value []byte) bool {
		suffix := key[len(prefix):]
		if len(page.Items) == limit {
			page.NextCursor = hex.EncodeToString(suffix)
			return false
		}
		return r.store.DecodeValue(key, value, func(d *codec.Decoder) {
			walletLength := len(suffix) - len(api.Key{}) - 1
			if walletLength < 0 {
				d.Fail("short key of a repeated freeze")
				return
			}
			page.Items = append(page.Items, api.RepeatedFreeze{
				Wallet: string(suffix[:walletLength]), Admin: api.Key(suffix[walletLength+1:]), Time: record.ConvertTime(int64(d.ReadUvarint())),
			})
		})
	})
	return page, r.store.Err
}

package server

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
)

// businessesPath lists the businesses of one shard after another. Its cursor is the shard's number, a
// colon, and the cursor within that shard.
const businessesPath = "/v1/businesses"

// resolveListedShard sets the shard of a call of businessesPath from its cursor.
func (c *call) resolveListedShard(manifest *cluster.Manifest) error {
	var shard uint64
	if cursor := parseQuery(c.target).takeText("cursor"); cursor != "" {
		number, _, hasColon := strings.Cut(cursor, ":")
		var err error
		if shard, err = strconv.ParseUint(number, 10, 16); err != nil || !hasColon || shard >= uint64(manifest.ShardCount) {
			return fmt.Errorf("cursor %.160q is not a next_cursor of this list", cursor)
		}
	}
	c.shard, c.isLastShard = cluster.Shard(shard), shard+1 == uint64(manifest.ShardCount)
	return nil
}

func (c *call) formatNextShardCursor() string {
	if c.isLastShard {
		return ""
	}
	return fmt.Sprintf("%d:", c.shard+1)
}

// listsLostShard reports whether a platform key asks for the businesses of a lost shard, which has no leader to say that it has none.
func (s *Server) listsLostShard(c *call) bool {
	return c.getRoute().path == businessesPath && slices.Contains(s.config.Backend.ListLostShards(), int(c.shard)) &&
		slices.Contains(s.config.Backend.GetManifests().GetNewest().PlatformKeys, [32]byte(c.key)) && s.verifyCall(c, nil) == nil
}

func prepareListBusinesses(c *call, q *queryParser) (reader, error) {
	_, cursor, _ := strings.Cut(q.takeText("cursor"), ":")
	shard, nextShardCursor, limit := c.shard, c.formatNextShardCursor(), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) {
		page, err := l.ListBusinesses(cursor, limit)
		if page.NextCursor != "" {
			page.NextCursor = fmt.Sprintf("%d:%s", shard, page.NextCursor)
		} else {
			page.NextCursor = nextShardCursor
		}
		return page, err
	}}, nil
}

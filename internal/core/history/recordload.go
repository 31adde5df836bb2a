package history

// maxRecordLoads bounds the record loads of one shard. A read beyond that relies on the cache.
const maxRecordLoads = 4096

// A record load follows the loads of a header and a page, and then keeps one record of that page for loadRetention. So a
// caller that repeats its read succeeds, however many other pages have passed through the cache.

// findLoadedRecord returns nil unless a record load of key has succeeded lately.
func (l *loader) findLoadedRecord(key []byte) *part {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if started := l.recordLoads[string(key)]; started != nil {
		return started.result
	}
	return nil
}

// startRecordLoad returns the record load of key, which first needs the part of awaited.
func (l *loader) startRecordLoad(key []byte, awaited *load, isUrgent bool) *load {
	l.mutex.Lock()
	started, exists := l.recordLoads[string(key)]
	if !exists && (awaited.err != nil || !isUrgent && len(l.recordLoads) >= maxRecordLoads) {
		l.mutex.Unlock()
		return awaited
	}
	if !exists {
		started = &load{loader: l, segment: awaited.segment, key: string(key), done: make(chan struct{})}
		l.recordLoads[started.key] = started
	}
	started.isUrgent.CompareAndSwap(false, isUrgent)
	l.mutex.Unlock()
	if !exists {
		started.followLoad(awaited)
	}
	return started
}

func (l *load) followLoad(awaited *load) {
	awaited.Notify(func(err error) {
		if err == nil {
			l.handlePart(awaited.result)
		} else {
			l.finish(nil, awaited.err)
		}
	})
}

func (l *load) handlePart(loaded *part) {
	key := []byte(l.key)
	if loaded.header == nil {
		kept := new(part)
		if value, found, _ := loaded.records.Get(key); found {
			kept.records = sortedRecords{{key, value}}
		}
		l.finish(kept, nil)
	} else if page, awaited := l.startLoad(l.segment, loaded.header.findPage(key), loaded, l.isUrgent.Load()); page != nil {
		l.handlePart(page)
	} else {
		l.followLoad(awaited)
	}
}

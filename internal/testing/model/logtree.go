package model

import "math"

// A logID names a log, as a head does.
type logID uint16

// emptyLog is a prefix of every log.
const emptyLog logID = 0

// A logNode is a log, with the ledger that results from it.
type logNode struct {
	ledger
	parent logID
	length int
	last   command
	// roundLog is the prefix that ends with the entry of the direct round, or emptyLog.
	roundLog logID
	// children caches the results of extendLog. An element is emptyLog until it is computed.
	children [commandCount]logID
}

// A logTree holds every log of a search once, so that a state needs only IDs. Logs omit the commands without effect, which
// makes the tree finite.
type logTree []*logNode

// extendLog returns the log that has c after log, or log itself if c has no effect.
func (t *logTree) extendLog(log logID, c command, config *scenario) logID {
	parent := (*t)[log]
	if parent.children[c] != emptyLog {
		return parent.children[c]
	}
	next := parent.ledger
	if next.applyCommand(c, config); next == parent.ledger {
		parent.children[c] = log
		return log
	}
	if len(*t) > math.MaxUint16 {
		panic("model: the scenario has more logs than a logID can name")
	}
	id, child := logID(len(*t)), &logNode{ledger: next, parent: log, length: parent.length + 1, last: c, roundLog: parent.roundLog}
	if next.hasRound && !parent.hasRound {
		child.roundLog = id
	}
	*t, parent.children[c] = append(*t, child), id
	return id
}

// getPrefix returns the first length entries of log, or all if it has fewer.
func (t logTree) getPrefix(log logID, length int) logID {
	for t[log].length > length {
		log = t[log].parent
	}
	return log
}

func (t logTree) hasPrefix(log, prefix logID) bool {
	return t.getPrefix(log, t[prefix].length) == prefix
}

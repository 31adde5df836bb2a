package model

import "slices"

// roundCommands take a direct round to each of its ends.
var roundCommands = []command{
	commandDirectRequest, commandClose, commandVoidByFour, commandVoidByThree, commandSealValidSum, commandSealRound1, commandRecord,
}

func listCommands(others ...command) []command { return slices.Concat(roundCommands, others) }

// listForkCommands omits the seals of the direct round, which add no signature to its fast shares.
func listForkCommands(others ...command) []command {
	return slices.Concat([]command{commandDirectRequest, commandClose, commandVoidByThree, commandSealRound1}, others)
}

// A tier says which runs of the tests search a scenario to its end.
type tier int

const (
	tierShort tier = iota
	tierDefault
	tierDeep
)

type namedScenario struct {
	name string
	tier tier
	scenario
}

var scenarios = []namedScenario{
	// Honest operators.
	{"crashes", tierDefault, scenario{commands: listCommands(), hasCrashes: true, checksLiveness: true}},
	{"calendar", tierDefault, scenario{
		commands:            listCommands(commandRival1, commandFreeze, commandMidnight, commandOutage, commandRetry),
		hasLockstepReplicas: true, checksLiveness: true,
	}},
	{"midnight with three", tierShort, scenario{commands: listCommands(commandRival1, commandMidnight), downCount: 2, hasLockstepReplicas: true, checksLiveness: true}},
	{"rate", tierShort, scenario{commands: listCommands(commandRival1, commandEdit), limitsRate: true, hasLockstepReplicas: true, checksLiveness: true}},
	{"rotation", tierShort, scenario{commands: listCommands(commandRotation, commandRival1), hasLockstepReplicas: true, checksLiveness: true}},
	{"expiring agent", tierShort, scenario{
		commands:         []command{commandDirectRequest, commandClose, commandVoidByThree, commandSealRound1, commandRecord, commandAbort, commandOutage},
		hasExpiringAgent: true, hasLockstepReplicas: true, checksLiveness: true,
	}},
	{"objections", tierShort, scenario{
		commands:      listCommands(commandRequest, commandAbort, commandOutage, commandDirectRetry),
		hasObjections: true, hasLockstepReplicas: true, checksLiveness: true,
	}},
	{"predictions", tierShort, scenario{
		commands:       []command{commandDirectRequest, commandRecord, commandRival1, commandEdit, commandFreeze, commandMidnight},
		hasEarlyShares: true, hasLockstepReplicas: true,
	}},
	{"wrong predictions", tierShort, scenario{
		commands:       listCommands(commandSealWrongSum, commandFailure, commandRival1, commandEdit),
		hasEarlyShares: true, hasWrongPredictions: true, hasLockstepReplicas: true, checksLiveness: true,
	}},
	{"lost and restored disk", tierDefault, scenario{
		commands: listCommands(commandPromotion), maxLostDisks: 1, maxRestores: 1, hasLockstepReplicas: true, checksLiveness: true,
	}},
	{"two lost disks", tierDefault, scenario{commands: listCommands(commandPromotion), maxLostDisks: 2, hasLockstepReplicas: true, checksLiveness: true}},
	{"move", tierShort, scenario{commands: listCommands(commandPromotion), maxMoves: 1, hasLockstepReplicas: true, checksLiveness: true}},
	{"key epoch", tierShort, scenario{commands: listCommands(commandSwitchEpoch), maxMoves: 1, hasLockstepReplicas: true, checksLiveness: true}},
	{"recovery", tierDefault, scenario{commands: listCommands(commandEmptyList, commandListWithSignature), hasRecovery: true, checksLiveness: true}},
	{"recovery and objections", tierDefault, scenario{
		commands:    []command{commandDirectRequest, commandClose, commandVoidByFour, commandAbort, commandEmptyList, commandListWithSignature},
		hasRecovery: true, hasObjections: true,
	}},

	// One dishonest operator, on any network.
	{"invented sums", tierDefault, scenario{commands: listCommands(commandSealWrongSum, commandFailure), dishonestCount: 1, checksLiveness: true}},
	{"invented sums with four", tierShort, scenario{commands: listCommands(commandSealWrongSum, commandFailure), dishonestCount: 1, downCount: 1, checksLiveness: true}},
	{"invented sums with three", tierShort, scenario{commands: listCommands(commandSealWrongSum, commandFailure), dishonestCount: 1, downCount: 2}},
	{"unasked objections", tierShort, scenario{
		commands: listCommands(commandAbort), dishonestCount: 1, downCount: 1, hasObjections: true, hasLockstepReplicas: true, checksLiveness: true,
	}},
	{"wrong sums", tierDefault, scenario{
		commands: listCommands(commandSealWrongSum, commandFailure), dishonestCount: 1, hasDishonestLeader: true, hasDishonestSigner: true,
	}},
	{"wrong sums and two moves", tierDefault, scenario{
		commands:       []command{commandDirectRequest, commandSealWrongSum, commandFailure, commandPromotion},
		dishonestCount: 1, hasDishonestLeader: true, maxMoves: 2,
	}},
	{"one dishonest", tierDefault, scenario{commands: listCommands(commandAbort), dishonestCount: 1, hasDishonestLeader: true, hasCrashes: true}},
	{"one dishonest and a move", tierDefault, scenario{commands: listCommands(commandPromotion), dishonestCount: 1, hasDishonestLeader: true, maxMoves: 1}},
	{"one dishonest and a lost disk", tierDefault, scenario{
		commands: listCommands(commandPromotion), dishonestCount: 1, hasDishonestLeader: true, maxLostDisks: 1, hasLockstepReplicas: true,
	}},
	{"early midnight", tierShort, scenario{
		commands: listCommands(commandRival1, commandMidnight, commandEdit), dishonestCount: 1, hasDishonestLeader: true, hasLockstepReplicas: true,
	}},
	{"replaced entries", tierShort, scenario{
		commands:       listCommands(commandForgedRequest, commandAbort, commandRival1, commandFreeze),
		dishonestCount: 1, hasDishonestLeader: true, hasEarlyShares: true, hasWrongPredictions: true, hasLockstepReplicas: true,
	}},
	{"late log time", tierShort, scenario{
		commands:       listCommands(commandRival1, commandMidnight),
		dishonestCount: 1, hasDishonestLeader: true, firstRealDay: 1, hasLockstepReplicas: true,
	}},
	{"late log time with three", tierShort, scenario{
		commands:       listCommands(commandRival1, commandMidnight),
		dishonestCount: 1, downCount: 2, hasDishonestLeader: true, firstRealDay: 1, hasLockstepReplicas: true,
	}},

	// Two dishonest operators.
	{"two dishonest", tierDefault, scenario{commands: listCommands(commandAbort), dishonestCount: 2, hasDishonestLeader: true, hasTimelyLinks: true, hasCrashes: true}},
	{"two dishonest and a move", tierDefault, scenario{
		commands: listCommands(commandPromotion), dishonestCount: 2, hasDishonestLeader: true, hasTimelyLinks: true, maxMoves: 1,
	}},
	{"two dishonest and a partition", tierDefault, scenario{
		commands:       listCommands(commandAbort, commandRival1, commandOutage, commandRetry),
		dishonestCount: 2, hasDishonestLeader: true, maxSignatures: 2,
	}},

	// Forks.
	{"forks", tierDefault, scenario{
		commands:       listForkCommands(commandVoidByFour, commandAbort, commandRival1),
		dishonestCount: 2, hasDishonestLeader: true, hasForks: true, hasTimelyLinks: true,
	}},
	{"forks and crashes", tierDefault, scenario{
		commands:       listForkCommands(commandRecord),
		dishonestCount: 2, hasDishonestLeader: true, hasForks: true, hasTimelyLinks: true, hasCrashes: true,
	}},
	{"forks with a rival and crashes", tierShort, scenario{
		commands:       []command{commandDirectRequest, commandRival1},
		dishonestCount: 2, hasDishonestLeader: true, hasForks: true, hasTimelyLinks: true, hasCrashes: true,
	}},
	{"forks of one and a partition", tierDefault, scenario{
		commands:       listForkCommands(commandSealRound2, commandRival1, commandRival2),
		dishonestCount: 1, hasDishonestLeader: true, hasForks: true, maxSignatures: 2, maxCaps: 2,
	}},
	{"forks of two and a partition", tierDefault, scenario{
		commands:       listForkCommands(commandSealRound2, commandSealRound3, commandAbort, commandRival1, commandRival2, commandRival3),
		dishonestCount: 2, hasDishonestLeader: true, hasForks: true, maxSignatures: 4, maxCaps: 3,
	}},

	// Faults that the scenarios above keep apart.
	{"lagging replicas with a lost and a restored disk", tierDeep, scenario{commands: listCommands(commandPromotion), maxLostDisks: 1, maxRestores: 1, checksLiveness: true}},
	{"crashes and objections", tierDeep, scenario{
		commands: listCommands(commandAbort, commandOutage, commandRetry), hasCrashes: true, hasObjections: true, checksLiveness: true,
	}},
	{"crashes and midnight", tierDeep, scenario{commands: listCommands(commandRival1, commandMidnight), hasCrashes: true, checksLiveness: true}},
	{"recovery and crashes", tierDeep, scenario{commands: listCommands(commandEmptyList, commandListWithSignature), hasRecovery: true, hasCrashes: true}},
	{"one dishonest and lagging replicas with a lost disk", tierDeep, scenario{
		commands: listCommands(commandPromotion), dishonestCount: 1, hasDishonestLeader: true, maxLostDisks: 1,
	}},
	{"one dishonest and a restore", tierDeep, scenario{commands: listCommands(), dishonestCount: 1, hasDishonestLeader: true, hasTimelyLinks: true, maxRestores: 1}},
	{"wrong sums and crashes", tierDeep, scenario{
		commands:       listCommands(commandSealWrongSum, commandFailure, commandAbort),
		dishonestCount: 1, hasDishonestLeader: true, hasDishonestSigner: true, hasCrashes: true,
	}},
	{"two dishonest with crashes and a move", tierDeep, scenario{
		commands:       listCommands(commandPromotion, commandAbort),
		dishonestCount: 2, hasDishonestLeader: true, hasTimelyLinks: true, hasCrashes: true, maxMoves: 1,
	}},
	{"forks with every end and crashes", tierDeep, scenario{
		commands:       listCommands(commandSealRound2, commandAbort, commandRival1),
		dishonestCount: 2, hasDishonestLeader: true, hasForks: true, hasTimelyLinks: true, hasCrashes: true,
	}},
	{"forks of one", tierDeep, scenario{
		commands:       listForkCommands(commandRecord, commandRival1),
		dishonestCount: 1, hasDishonestLeader: true, hasForks: true, hasTimelyLinks: true,
	}},
}

// impossibleCommands holds the commands of a scenario that no state may allow. It must reach all others.
var impossibleCommands = map[string][]command{
	"midnight with three":      {commandVoidByFour},
	"wrong predictions":        {commandSealWrongSum, commandFailure},
	"expiring agent":           {commandClose, commandVoidByThree, commandAbort},
	"invented sums":            {commandSealWrongSum, commandFailure},
	"invented sums with four":  {commandSealWrongSum, commandFailure},
	"invented sums with three": {commandVoidByFour, commandFailure},
	"late log time with three": {commandVoidByFour},
}

func getScenario(name string) namedScenario {
	return scenarios[slices.IndexFunc(scenarios, func(s namedScenario) bool { return s.name == name })]
}

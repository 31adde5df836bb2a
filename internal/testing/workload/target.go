package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Figure names a measurement that a Target bounds.
type Figure string

// The figures. The last three cover the whole run.
const (
	FigureP99MS              Figure = "p99_ms"
	FigureMaxMS              Figure = "max_ms"
	FigureShed               Figure = "shed"
	FigureShedMaxMS          Figure = "shed_max_ms"
	FigureSignedPerSecond    Figure = "signed_per_second"
	FigureLeaderChanges      Figure = "leader_changes"
	FigureShardLeaderChanges Figure = "max_leader_changes_of_a_shard"
	FigureReplicaMoves       Figure = "replica_moves"
)

var (
	windowFigures = []Figure{FigureP99MS, FigureMaxMS, FigureShed, FigureShedMaxMS, FigureSignedPerSecond}
	figures       = append(slices.Clone(windowFigures), FigureLeaderChanges, FigureShardLeaderChanges, FigureReplicaMoves)
)

// Reference names what a Target's bound is a multiple of.
type Reference string

// The references.
const (
	ReferenceNone       Reference = ""
	ReferenceSaturation Reference = "saturation"
	// ReferenceQuorumSaturation is the saturation rate while operators 1 and 2 are down.
	ReferenceQuorumSaturation Reference = "quorum_saturation"
	// ReferenceBaseline is the same figure in Target.BaselineSeconds.
	ReferenceBaseline Reference = "baseline"
)

var references = []Reference{ReferenceSaturation, ReferenceQuorumSaturation, ReferenceBaseline}

// Window holds the start and the end of a part of the phases.
type Window [2]Seconds

// GetBounds returns the first whole second of the window, and the one after its last.
func (w Window) GetBounds() (start, end int) {
	return int(math.Round(float64(w[0]))), int(math.Round(float64(w[1])))
}

// Target is a bound that a run must keep. It has either AtMost or AtLeast, which Times multiplies by a reference.
type Target struct {
	Figure Figure `json:"figure"`
	// Seconds defaults to all phases.
	Seconds         *Window   `json:"seconds,omitempty"`
	AtMost          *float64  `json:"at_most,omitempty"`
	AtLeast         *float64  `json:"at_least,omitempty"`
	Times           Reference `json:"times,omitempty"`
	BaselineSeconds *Window   `json:"baseline_seconds,omitempty"`
}

// HasReference reports whether a target's bound is a multiple of reference.
func (w *Workload) HasReference(reference Reference) bool {
	return slices.ContainsFunc(w.Targets, func(target Target) bool { return target.Times == reference })
}

func (w *Workload) validateTargets() error {
	var problems []error
	for i, target := range w.Targets {
		problems = append(problems, target.validate(fmt.Sprintf("targets[%d]", i), int(math.Ceil(w.GetDuration().Seconds()))))
	}
	return errors.Join(problems...)
}

func (t Target) validate(key string, secondCount int) error {
	switch {
	case !slices.Contains(figures, t.Figure):
		return fmt.Errorf("%s.figure is %.80q, expected one of %q", key, t.Figure, figures)
	case (t.AtMost == nil) == (t.AtLeast == nil):
		return fmt.Errorf("%s needs either at_most or at_least", key)
	case t.Times != ReferenceNone && !slices.Contains(references, t.Times):
		return fmt.Errorf("%s.times is %.80q, expected one of %q", key, t.Times, references)
	case (t.Times == ReferenceBaseline) != (t.BaselineSeconds != nil):
		return fmt.Errorf("%s.baseline_seconds is required if times is %q, and only then", key, ReferenceBaseline)
	case !slices.Contains(windowFigures, t.Figure) && (t.Seconds != nil || t.BaselineSeconds != nil):
		return fmt.Errorf("%s.figure is %q, which covers the whole run and takes no seconds", key, t.Figure)
	}
	return errors.Join(t.Seconds.validate(key+".seconds", secondCount), t.BaselineSeconds.validate(key+".baseline_seconds", secondCount))
}

// validate accepts nil.
func (w *Window) validate(key string, secondCount int) error {
	if w == nil {
		return nil
	}
	if start, end := w.GetBounds(); start < 0 || end <= start || end > secondCount {
		return fmt.Errorf("%s is %v, expected at least one whole second within the %d s of the phases", key, *w, secondCount)
	}
	return nil
}

// scale returns a new window, or nil for nil.
func (w *Window) scale(factor Seconds) *Window {
	if w == nil {
		return nil
	}
	return &Window{w[0] * factor, w[1] * factor}
}

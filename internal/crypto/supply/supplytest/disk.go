// Package supplytest has a supply.Disk in memory, with the faults of a real one.
package supplytest

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
)

// Disk implements supply.Disk. It is not safe for concurrent use.
type Disk struct {
	Capacity int64
	// Schedule receives each task.
	Schedule func(task func())
	Files    map[string][]byte
	// WriteErr, if set, is the result of each write, which still stores the file.
	WriteErr error
	// Backups holds every file that was ever written, in order.
	Backups []File
	// ReadCounts counts the reads of each name.
	ReadCounts map[string]int
}

// File is a copy of a file.
type File struct {
	Name string
	Data []byte
}

// NewDisk returns an empty Disk.
func NewDisk(capacity int64, schedule func(task func())) *Disk {
	return &Disk{Capacity: capacity, Schedule: schedule, Files: map[string][]byte{}, ReadCounts: map[string]int{}}
}

// GetCapacity implements supply.Disk.
func (d *Disk) GetCapacity() int64 { return d.Capacity }

// StartTask implements supply.Disk.
func (d *Disk) StartTask(task func()) { d.Schedule(task) }

// WriteFile implements supply.Disk.
func (d *Disk) WriteFile(name string, data []byte) error {
	d.Files[name] = bytes.Clone(data)
	d.Backups = append(d.Backups, File{name, d.Files[name]})
	return d.WriteErr
}

// ReadFile implements supply.Disk.
func (d *Disk) ReadFile(name string, data []byte) error {
	if d.ReadCounts[name]++; copy(data, d.Files[name]) < len(data) {
		return errors.New("the file is missing or too short")
	}
	return nil
}

// RemoveFile implements supply.Disk.
func (d *Disk) RemoveFile(name string) { delete(d.Files, name) }

// RestoreBackups brings back every file that was ever written.
func (d *Disk) RestoreBackups() {
	for _, backup := range d.Backups {
		d.Files[backup.Name] = backup.Data
	}
}

// Damages lists the arguments of DamageFile.
var Damages = []string{"missing", "truncated", "changed", "replaced"}

// DamageFile applies one of Damages to a file. A replaced file gets the content of the first other one that was ever written.
func (d *Disk) DamageFile(name, damage string) {
	switch data := bytes.Clone(d.Files[name]); damage {
	case "missing":
		delete(d.Files, name)
	case "truncated":
		d.Files[name] = data[:len(data)/2]
	case "changed":
		data[len(data)/2] ^= 1
		d.Files[name] = data
	case "replaced":
		if index := slices.IndexFunc(d.Backups, func(backup File) bool { return backup.Name != name }); index >= 0 {
			d.Files[name] = d.Backups[index].Data
		}
	}
}

// DamageRandomFile does nothing if there is no file.
func (d *Disk) DamageRandomFile(random *rand.Rand) {
	if names := slices.Sorted(maps.Keys(d.Files)); len(names) > 0 {
		d.DamageFile(names[random.IntN(len(names))], Damages[random.IntN(len(Damages))])
	}
}

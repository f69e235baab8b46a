package usage

import "github.com/prometheus/procfs"

// Machine has the counters of a whole machine since it started, by its own kernel's accounts.
type Machine struct {
	// These are CPU seconds. Stolen ones are those that a virtual machine's host withheld.
	Busy   float64 `json:"busy_s"`
	Stolen float64 `json:"stolen_s"`
	Idle   float64 `json:"idle_s"`
	// Packets counts the TCP segments that it has sent.
	Packets float64 `json:"packets"`
}

// ThisMachine reads the counters.
func ThisMachine() (m Machine) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return m
	}
	if stat, err := fs.Stat(); err == nil {
		cpu := stat.CPUTotal
		m.Busy, m.Stolen, m.Idle = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal, cpu.Idle+cpu.Iowait
	}
	if self, err := fs.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.OutSegs != nil {
			m.Packets = *snmp.OutSegs
		}
	}
	return m
}

// Since returns the growth of the counters. It is zero unless both readings are of one life of the machine.
func (m Machine) Since(before Machine) Machine {
	if before.Busy == 0 || m.Busy < before.Busy {
		return Machine{}
	}
	return Machine{m.Busy - before.Busy, m.Stolen - before.Stolen, m.Idle - before.Idle, m.Packets - before.Packets}
}

// Plus adds two growths.
func (m Machine) Plus(other Machine) Machine {
	return Machine{m.Busy + other.Busy, m.Stolen + other.Stolen, m.Idle + other.Idle, m.Packets + other.Packets}
}

package processtree

import (
	"fmt"
	"os/exec"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// findOwnExecutable returns a path that stays valid when an upgrade replaces the program's file.
func findOwnExecutable() (string, error) { return "/proc/self/exe", nil }

// startRoot starts command in its own process group. This process adopts the command's orphans, and its death kills
// the command.
func startRoot(command *exec.Cmd) error {
	err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	if err != nil {
		return fmt.Errorf("PR_SET_CHILD_SUBREAPER: %w", err)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command.Start()
}

func listProcesses() (processes []process) {
	entries, _ := procfs.AllProcs() // This process was started through /proc, so it is mounted.
	for _, entry := range entries {
		status, err := entry.Stat()
		if err == nil {
			processes = append(processes, process{processKey{status.PID, status.Starttime}, status.PPID, status.PGRP})
		}
	}
	return processes
}

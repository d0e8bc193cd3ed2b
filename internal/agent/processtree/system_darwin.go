package processtree

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

func findOwnExecutable() (string, error) { return os.Executable() }

// startRoot starts command in its own process group.
func startRoot(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command.Start()
}

func listProcesses() (processes []process) {
	entries, err := unix.SysctlKinfoProcSlice("kern.proc.all")
	if err != nil {
		fmt.Fprintln(os.Stderr, supervisorName+": list the processes:", err)
	}
	for _, entry := range entries {
		key := processKey{int(entry.Proc.P_pid), uint64(entry.Proc.P_starttime.Nano())}
		processes = append(processes, process{key, int(entry.Eproc.Ppid), int(entry.Eproc.Pgid)})
	}
	return processes
}

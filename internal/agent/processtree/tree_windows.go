package processtree

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

func (tree *Tree) startProcesses(command Command) error {
	job, err := createJob()
	if err != nil {
		return fmt.Errorf("create a job object: %w", err)
	}
	root := exec.Command(command.Arguments[0], command.Arguments[1:]...)
	root.Env = command.Environment
	root.Dir = command.WorkingDirectory
	root.Stdout = command.Stdout
	root.Stderr = command.Stderr
	root.WaitDelay = outputDrainTimeout
	// The command is suspended until it is in the job, so that it cannot start a process outside it.
	root.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_SUSPENDED | windows.CREATE_NEW_PROCESS_GROUP}
	err = root.Start()
	if err != nil {
		return errors.Join(err, windows.CloseHandle(job))
	}
	rootID := uint32(root.Process.Pid)
	err = resumeInJob(job, rootID)
	if err != nil {
		return errors.Join(err, root.Process.Kill(), root.Wait(), windows.CloseHandle(job))
	}
	ctx, cancel := context.WithCancel(context.Background())
	tree.terminate = cancel
	rootEnded := make(chan struct{})
	go func() {
		err := root.Wait()
		if errors.Is(err, exec.ErrWaitDelay) {
			err = nil
		}
		tree.exited <- err
		cancel()
		close(rootEnded)
	}()
	context.AfterFunc(ctx, func() {
		terminateJob(job, rootID)
		<-rootEnded
		close(tree.ended)
	})
	return nil
}

// createJob returns a job whose processes Windows kills when this process ends.
func createJob() (windows.Handle, error) {
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return 0, err
	}
	var limits windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION
	limits.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE
	var pinner runtime.Pinner
	pinner.Pin(&limits)
	defer pinner.Unpin()
	_, err = windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation,
		uintptr(unsafe.Pointer(&limits)), uint32(unsafe.Sizeof(limits)))
	if err != nil {
		return 0, errors.Join(err, windows.CloseHandle(job))
	}
	return job, nil
}

// resumeInJob adds a suspended process to job and resumes its thread, whose handle os/exec has closed.
func resumeInJob(job windows.Handle, processID uint32) error {
	process, err := windows.OpenProcess(windows.PROCESS_SET_QUOTA|windows.PROCESS_TERMINATE, false, processID)
	if err != nil {
		return err
	}
	err = errors.Join(windows.AssignProcessToJobObject(job, process), windows.CloseHandle(process))
	if err != nil {
		return fmt.Errorf("add process %d to its job object: %w", processID, err)
	}
	snapshot, err := windows.CreateToolhelp32Snapshot(windows.TH32CS_SNAPTHREAD, 0)
	if err != nil {
		return err
	}
	defer func() { _ = windows.CloseHandle(snapshot) }()
	entry := windows.ThreadEntry32{Size: uint32(unsafe.Sizeof(windows.ThreadEntry32{}))}
	err = windows.Thread32First(snapshot, &entry)
	for err == nil && entry.OwnerProcessID != processID {
		err = windows.Thread32Next(snapshot, &entry)
	}
	if err != nil {
		return fmt.Errorf("find the thread of process %d: %w", processID, err)
	}
	thread, err := windows.OpenThread(windows.THREAD_SUSPEND_RESUME, false, entry.ThreadID)
	if err != nil {
		return err
	}
	_, err = windows.ResumeThread(thread)
	return errors.Join(err, windows.CloseHandle(thread))
}

// terminateJob ends the processes of job and closes it.
func terminateJob(job windows.Handle, groupID uint32) {
	isEmpty := func() bool { return isJobEmpty(job) }
	if !isEmpty() {
		// The event fails in a service, which has no console.
		err := windows.GenerateConsoleCtrlEvent(windows.CTRL_BREAK_EVENT, groupID)
		if err == nil {
			pollUntil(gracePeriod, isEmpty)
		}
		_ = windows.TerminateJobObject(job, 1) // Closing the job repeats it.
		pollUntil(gracePeriod, isEmpty)
	}
	_ = windows.CloseHandle(job)
}

func isJobEmpty(job windows.Handle) bool {
	// This is JOBOBJECT_BASIC_ACCOUNTING_INFORMATION, which package windows lacks.
	var accounting struct {
		_                  [4]int64
		_                  [2]uint32
		activeProcessCount uint32
		_                  uint32
	}
	var pinner runtime.Pinner
	pinner.Pin(&accounting)
	defer pinner.Unpin()
	err := windows.QueryInformationJobObject(job, windows.JobObjectBasicAccountingInformation,
		uintptr(unsafe.Pointer(&accounting)), uint32(unsafe.Sizeof(accounting)), nil)
	return err == nil && accounting.activeProcessCount == 0
}

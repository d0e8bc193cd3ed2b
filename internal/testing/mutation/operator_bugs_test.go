package mutation

func init() {
	invitationTests := []string{"cli/invitation.TestInvitationEnrollsOnlyInvitedNamesOnce"}
	bugs = append(bugs, bug{
		name: "an invitation needs no secret", file: "cli/invitation/server.go",
		original: "server.requireSecret(routes)", replacement: "routes", detectors: invitationTests,
	}, bug{
		name: "an invitation pins no server", file: "cli/invitation/client.go",
		original: "return errWrongServer", replacement: "return nil", detectors: invitationTests,
	}, bug{
		name: "a backup ignores its recipients", file: "cli/operator/backup.go",
		original: "source.keyring.Encrypt(output, writeFiles)", replacement: "writeFiles(output)",
		detectors: []string{"cli/operator.TestEncryptedBackupNeedsOnlyOneRecipientsKey"},
	})
}

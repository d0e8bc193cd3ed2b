# Invitations, encrypted keys and supplied files

The simulator and the promise check start from a founded consortium with generated files on loopback. So neither saw what
an operator meets: typed keys, spreadsheets, proxies and firewalls.

## Enrollment

Each workstation's line went to the validator by hand, and the genesis file came back the same way.

| Option | Verdict |
|---|---|
| Accept unknown keys on the validator's port | Not built. That port faces other hospitals, and refusing unknown keys in the handshake is its first defense |
| A short code with a password-authenticated key exchange | Not built. It adds a primitive, and a deployment script pastes the code anyway |
| One secret from which both TLS keys derive | Not built. Any invited workstation could serve a false genesis file to the others |
| A temporary server, and a code with its key and an independent secret | Chosen: 52 characters, and no change to the validator |

The operator lists the names, so a stolen invitation can only take a name whose owner then fails visibly. The workstation
stores the genesis file before it enrolls, because the server exits after the last enrollment and a lost response could
not be repeated. The cost is one more firewall rule and one ledger action for each workstation.

## Encryption

A passphrase would need a person at each restart, and scrypt at each rotation of a share key. An age identity file fits
systemd credentials and container secrets. An encrypted backup holds the identity key without the machine's encryption,
since a key sealed to the lost machine would make the recovery key useless. A missing encryption key must not look like
`fs.ErrNotExist`, which a validator answers by replacing its share key.

## Keys and files

CRC-32 detects every wrong digit and adjacent swap, which a truncated hash does only with high probability. JSON keeps
bare keys, because log entries hold them. A key typed without its checksum is therefore still unchecked.

Of 60 generated variants of an enrollment list, 27 gave the expected result before and 37 now. The others are refused with
line and value, such as `n/a`, a total row, `5,000` and `5.000E+03`, which may be rounded; one more differed only in the
comparing script's locale. Windows-1252 is refused, because a wrongly guessed name would stay on the ledger for good.

## Proxies and firewalls

Behind Squid 5.7 with its default access rules, `doctor` said "Forbidden" and advised setting `HTTPS_PROXY`. Under
`ssl_bump` it said "sent 3 certificates", with the same advice. It now names the port rule, or the inspecting CA. A
bumping Squid accepts CONNECT to a forbidden port too, so there the port finding appears only once inspection is off.

The firewall test filters with routing rules, which need only iproute2 but are stateless. Without the documented rule for
port 7401 it fails at `workstation join`. No container engine was available: the image's content was run in an empty root
as its user, but the Containerfile itself has not been built.

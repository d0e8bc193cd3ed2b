# The scenario of fault-run.sh for $n validators, of which the first $faulty_count are faulty.
def fault($kind; $validators; $round; $phase; $delay):
  {kind: $kind, validators: $validators, round: $round, phase: $phase, delay_s: $delay};

($faulty_count - 1) as $removed
| [range([1, $faulty_count - 4] | max)] as $liars
| [range($liars | length; $removed)] as $crashed
| [range($faulty_count; $n)] as $honest
| {
  name: "fault-run",
  seed: $seed,
  hospitals: ([range($n) | [24, 8, 40, 120, 16, 32, 40][. % 7]] + [range($n / 3 | floor) | 10]),
  validator_count: $n,
  standby_gateways: true,
  parameters: 100000,
  rounds: 6,
  check_in_timeout_s: 15,
  submit_timeout_s: 30,
  arrival: {distribution: "uniform", spread_s: 15},
  workstation_faults: [
    {kind: "garbage_update", fraction: 0.2, hospitals: [0], rounds: [3, 4]},
    # Those of round 5 are switched off after their receipt of round 4, which is investigated.
    {kind: "offline", fraction: 0.15, rounds: [2, 5]},
    {
      kind: ("drop_after_masking", "drop_mid_upload", "withhold_bytes", "forge_signature", "late", "drop_after_upload",
        "replay", "double_submit"),
      fraction: 0.01
    }
  ],
  validator_faults: [
    fault("censor"; $liars; 1; "check_in"; 0),
    (["equivocate", "withhold_data", "corrupt_data", "bad_shares"] | to_entries[] as {$key, $value}
      | fault($value; $liars | map(select(. % 4 == $key)); 1; "check_in"; 0)),
    fault("wipe_disk"; $crashed[0:1]; 2; "submit"; 3) + {duration_s: 3},
    fault("rollback_disk"; $crashed[1:2]; 3; "recovery"; 0) + {duration_s: 3},
    fault("silent"; $crashed[2:3]; 1; "submit"; 2),
    fault("kill"; [$removed]; 1; "submit"; 5),
    fault("kill"; []; 5; "submit"; 0) + {standbys: [$removed]},
    fault("wipe_disk"; [$n]; 3; "submit"; 2) + {duration_s: 3},
    # The operator injects these as power cuts.
    (fault("kill"; $honest; 2; "check_in"; 0.3), fault("kill"; $honest; 3; "submit"; 5),
      fault("kill"; $honest; 4; "recovery"; 0) | . + {duration_s: 10})
    | select(.validators + .standbys != [])
  ],
  expect: {outcomes: [range(6) | "published"]}
}

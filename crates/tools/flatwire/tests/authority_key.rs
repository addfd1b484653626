//! Signing with an authority key that is encrypted, or that another program holds.

mod ring;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use flatwire_config::{KeyKind, SecretKey};
use ring::updates::*;
use ring::*;

/// The PKCS #8 encoding of an Ed25519 key, up to its seed.
const PKCS8_PREFIX: &str = "302e020100300506032b657004220420";

fn write_private_file(ring: &Ring, name: &str, content: impl AsRef<[u8]>) {
    let path = ring.directory.path().join(name);
    fs::write(&path, content).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
}

async fn run_flatwire(ring: &Ring, arguments: &str) -> CommandResult {
    let mut command = ring.create_client_command(0, arguments);
    command.current_dir(&ring.directory);
    run_in_background(command).await
}

/// Drains r1, or undoes that, with `arguments` that name the key.
async fn run_drain(ring: &Ring, arguments: &str) -> CommandResult {
    run_flatwire(ring, &format!("drain r1 --network-file=network.toml {arguments}")).await
}

async fn assert_published(ring: &Ring, arguments: &str, version: u64) {
    retry_until_ok(async || {
        let result = run_drain(ring, arguments).await;
        if result.exit_code == 0 { Ok(()) } else { Err(result) }
    })
    .await;
    wait_for_version(ring, 2, version).await;
}

async fn assert_error(ring: &Ring, arguments: &str, expected: &str) {
    let result = run_drain(ring, arguments).await;
    assert!(result.exit_code == 2 && result.stderr.contains(expected), "{result:?}");
}

#[tokio::test]
async fn encrypted_key_signs_only_with_its_passphrase() {
    let ring = Ring::start().await;
    let key = SecretKey::read(&ring.deployment.authority_key_file, KeyKind::Authority).unwrap();
    for (name, content) in [
        ("first", "pass phrase\n"),
        ("first-crlf", "\u{feff}pass phrase\r\n"),
        ("second", "ñ"),
        ("empty", "\n"),
    ] {
        write_private_file(&ring, name, content);
    }
    for arguments in [
        "key encrypt authority.key first.key --new-passphrase-file=first",
        "key encrypt first.key second.key --passphrase-file=first-crlf --new-passphrase-file=second",
        "key show second.key",
    ] {
        assert_eq!(
            run_flatwire(&ring, arguments).await.stdout.trim(),
            key.to_public_key().to_string()
        );
    }
    let text = fs::read_to_string(ring.directory.path().join("second.key")).unwrap();
    assert!(!text.contains(&hex::encode(key.to_bytes())));
    assert_error(
        &ring,
        "--authority-key=second.key --passphrase-file=first",
        "the passphrase is wrong",
    )
    .await;
    assert_published(&ring, "--authority-key=second.key --passphrase-file=second", 2).await;

    let generate = "key generate --authority --encrypt new.key --passphrase-file";
    assert!(
        run_flatwire(&ring, &format!("{generate}=empty"))
            .await
            .stderr
            .contains("the passphrase is empty")
    );
    assert_eq!(run_flatwire(&ring, &format!("{generate}=second")).await.exit_code, 0);
    assert_error(
        &ring,
        "--undo --authority-key=new.key --passphrase-file=second",
        "not among the trusted",
    )
    .await;
}

/// The signer is the command that `docs/security.md` shows.
#[tokio::test]
async fn external_signer_signs_and_its_failures_publish_nothing() {
    let ring = Ring::start().await;
    let key = SecretKey::read(&ring.deployment.authority_key_file, KeyKind::Authority).unwrap();
    let write_signer = |command: &str| {
        let command = Vec::from_iter(command.split(' '));
        let public_key = key.to_public_key();
        write_private_file(
            &ring,
            "signer.toml",
            format!("format_version = 1\npublic_key = '{public_key}'\nsign_command = {command:?}"),
        );
    };
    for (command, expected) in [
        ("false", "failed: exit status: 1"),
        ("./absent", "No such file"),
        ("head -c64", "no raw Ed25519 signature"),
    ] {
        write_signer(command);
        assert_error(&ring, "--authority-key=signer.toml", expected).await;
    }
    if std::process::Command::new("openssl").arg("version").output().is_err() {
        return println!("skipped the successful signature: openssl is not installed");
    }
    write_private_file(
        &ring,
        "key.der",
        [hex::decode(PKCS8_PREFIX).unwrap(), key.to_bytes().into()].concat(),
    );
    write_signer("openssl pkeyutl -sign -rawin -in /dev/stdin -inkey key.der");
    assert_published(&ring, "--authority-key=signer.toml", 2).await;
}

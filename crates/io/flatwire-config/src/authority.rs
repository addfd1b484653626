//! The key that signs networks: in a plain file, encrypted with a passphrase, or held by another program.

use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use flatwire_crypto::{Cipher, SymmetricKey, TAG_BYTES, generate_seed};
use flatwire_model::PublicKey;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::file::{FormatVersion, create_secret_file, get_parent_directory, read_toml};
use crate::{FileError, KeyKind, SecretKey};

/// The second recommended cost of RFC 9106, with four times its memory.
const MEMORY_KIB: u32 = 256 << 10;
const PASS_COUNT: u32 = 3;
/// Limits what a damaged file can make the derivation take.
const MAX_COST_FACTOR: u32 = 16;

/// Makes the Ed25519 signatures of an authority.
pub trait Signer {
    /// Returns the key that verifies the signatures.
    fn get_public_key(&self) -> PublicKey;

    /// Returns the signature of `message`, or the cause of a failure.
    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, String>;
}

impl Signer for SecretKey {
    fn get_public_key(&self) -> PublicKey {
        self.to_public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, String> {
        Ok(self.to_signing_key().sign(message).as_ref().to_vec())
    }
}

impl Signer for Box<dyn Signer> {
    fn get_public_key(&self) -> PublicKey {
        (**self).get_public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, String> {
        (**self).sign_message(message)
    }
}

/// An authority key, sealed with AES-256-GCM-SIV under the Argon2id hash of a passphrase.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EncryptedKey {
    format_version: FormatVersion,
    public_key: PublicKey,
    memory_kib: u32,
    pass_count: u32,
    #[serde(with = "hex")]
    salt: [u8; 32],
    #[serde(with = "hex")]
    encrypted_secret: [u8; 32 + TAG_BYTES],
}

impl EncryptedKey {
    /// Stores `key` at `path`, encrypted with `passphrase`. Fails if `path` exists.
    pub fn create(path: &Path, key: &SecretKey, passphrase: &str) -> Result<(), FileError> {
        let mut file = Self {
            format_version: FormatVersion,
            public_key: key.to_public_key(),
            memory_kib: MEMORY_KIB,
            pass_count: PASS_COUNT,
            salt: generate_seed(),
            encrypted_secret: [0; _],
        };
        let cipher = file.derive_cipher(passphrase).map_err(|cause| FileError::new(path, cause))?;
        file.encrypted_secret[..32].copy_from_slice(&key.to_bytes());
        cipher.seal_in_place(0, &file.public_key.0, &mut file.encrypted_secret);
        let text = toml::to_string(&file).map_err(|error| FileError::new(path, error))?;
        create_secret_file(path, text.as_bytes())
    }

    /// Returns the key, or the cause of a failure.
    pub fn decrypt_key(mut self, passphrase: &str) -> Result<SecretKey, String> {
        let cipher = self.derive_cipher(passphrase)?;
        let secret = cipher.open_in_place(0, &self.public_key.0, &mut self.encrypted_secret);
        let secret = secret.map_err(|_| "the passphrase is wrong, or the file is damaged")?;
        Ok(SecretKey::from_bytes(
            KeyKind::Authority,
            secret.try_into().expect("a secret has 32 bytes"),
        ))
    }

    fn derive_cipher(&self, passphrase: &str) -> Result<Cipher, String> {
        if self.memory_kib > MAX_COST_FACTOR * MEMORY_KIB
            || self.pass_count > MAX_COST_FACTOR * PASS_COUNT
        {
            return Err(format!(
                "memory_kib or pass_count exceeds {MAX_COST_FACTOR} times its default"
            ));
        }
        let mut key = [0; 32];
        Params::new(self.memory_kib, self.pass_count, 1, None)
            .map(|parameters| Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters))
            .and_then(|argon2| {
                argon2.hash_password_into(passphrase.as_bytes(), &self.salt, &mut key)
            })
            .map_err(|error| error.to_string())?;
        Ok(Cipher::new(&SymmetricKey::from_bytes(key)))
    }
}

/// A program that holds the key, such as the tool of a hardware security module.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExternalSigner {
    #[serde(rename = "format_version")]
    _format_version: FormatVersion,
    public_key: PublicKey,
    /// The program and its arguments. It reads the message from standard input, which is a regular file, and
    /// writes the 64 bytes of the signature to standard output.
    sign_command: Vec<String>,
    /// The command's working directory, which is that of the file.
    #[serde(skip)]
    directory: PathBuf,
}

impl ExternalSigner {
    fn run_command(&self, message: &[u8]) -> std::io::Result<Vec<u8>> {
        let (program, arguments) =
            self.sign_command.split_first().ok_or(std::io::Error::other("it is empty"))?;
        let mut input = tempfile::tempfile()?;
        input.write_all(message)?;
        input.rewind()?;
        let mut command = Command::new(program);
        let output = command
            .args(arguments)
            .current_dir(&self.directory)
            .stdin(input)
            .stderr(Stdio::inherit())
            .output()?;
        output
            .status
            .success()
            .then_some(output.stdout)
            .ok_or(std::io::Error::other(output.status.to_string()))
    }
}

impl Signer for ExternalSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, String> {
        let signature = self
            .run_command(message)
            .map_err(|error| format!("sign_command {:?} failed: {error}", self.sign_command))?;
        match UnparsedPublicKey::new(&ED25519, self.public_key.0).verify(message, &signature) {
            Ok(()) => Ok(signature),
            Err(_) => Err(format!(
                "the {} bytes that sign_command wrote are no raw Ed25519 signature by public_key {}",
                signature.len(),
                self.public_key
            )),
        }
    }
}

/// The content of a key file in any form.
pub enum KeyFile {
    /// A node's or an authority's secret.
    Plain(SecretKey),
    /// An authority's secret, which needs a passphrase.
    Encrypted(EncryptedKey),
    /// An authority's public key, and the command that signs.
    External(ExternalSigner),
}

/// The keys that distinguish the forms.
#[derive(Deserialize)]
struct FormKeys {
    encrypted_secret: Option<IgnoredAny>,
    sign_command: Option<IgnoredAny>,
}

impl KeyFile {
    /// Reads the file at `path`, which must be inaccessible to other accounts.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        flatwire_text::check_secret_permissions(path)?;
        Self::parse_file(path)
    }

    fn parse_file(path: &Path) -> Result<Self, FileError> {
        Ok(match read_toml(path)? {
            FormKeys { encrypted_secret: Some(_), .. } => Self::Encrypted(read_toml(path)?),
            FormKeys { sign_command: Some(_), .. } => Self::External(ExternalSigner {
                directory: get_parent_directory(path).into(),
                ..read_toml(path)?
            }),
            _ => Self::Plain(read_toml(path)?),
        })
    }

    /// Returns the public key of the file at `path`, which needs neither the passphrase nor the signer.
    pub fn read_public_key(path: &Path) -> Result<PublicKey, FileError> {
        Ok(match Self::parse_file(path)? {
            Self::Plain(key) => key.to_public_key(),
            Self::Encrypted(EncryptedKey { public_key, .. })
            | Self::External(ExternalSigner { public_key, .. }) => public_key,
        })
    }
}

//! `flatwire key`, and reading the authority key in any of its forms.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use flatwire_config::{
    EncryptedKey, KeyFile, KeyKind, PRE_SHARED_KEY_EXTENSION, PreSharedKey, SecretKey, Signer,
};
use flatwire_setup::{create_certificate, read_fingerprint};

const MAX_PASSPHRASE_FILE_BYTES: u64 = 4_096;

#[derive(clap::Subcommand)]
pub(crate) enum KeyCommand {
    /// Create the key of a relay or planner, and print its public key
    Generate {
        /// The new file; a node finds it if it is in key_directory and ends in .key
        file: PathBuf,
        /// Create a key that signs network files instead
        #[arg(long)]
        authority: bool,
        /// Encrypt the authority key with a passphrase
        #[arg(long, requires = "authority")]
        encrypt: bool,
        #[command(flatten)]
        passphrase: PassphraseArguments,
    },
    /// Copy an authority key into a file that a new passphrase encrypts, and print its public key
    Encrypt {
        /// The plain or encrypted key, which is left as it is
        file: PathBuf,
        /// The new file
        encrypted_file: PathBuf,
        #[command(flatten)]
        passphrase: PassphraseArguments,
        /// Read the new passphrase from the first line of this file, and not from the terminal
        #[arg(long, value_name = "FILE")]
        new_passphrase_file: Option<PathBuf>,
    },
    /// Create the pre-shared key of a link, and print its identifier for links.csv
    PreShared {
        /// The new file, which ends in .psk; copy it into the key_directory of both relays
        file: PathBuf,
        /// The relay at one end
        a: String,
        /// The relay at the other end
        b: String,
    },
    /// Print the public key of a key file, or the identifier of a pre-shared key
    Show {
        /// The key file
        file: PathBuf,
    },
    /// Create a TLS certificate for a relay's API or for a client, and print its fingerprint
    Certificate {
        /// The new certificate, which is public
        certificate_file: PathBuf,
        /// The new private key
        private_key_file: PathBuf,
    },
}

#[derive(clap::Args)]
pub(crate) struct PassphraseArguments {
    /// Read the authority key's passphrase from the first line of this file, and not from the terminal
    #[arg(long, value_name = "FILE", env = "FLATWIRE_PASSPHRASE_FILE")]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseArguments {
    /// Opens the authority key at `path`. Only an encrypted one needs the passphrase.
    pub(crate) fn open_signer(&self, path: &Path) -> anyhow::Result<Box<dyn Signer>> {
        Ok(match KeyFile::read(path)? {
            KeyFile::External(signer) => Box::new(signer),
            _ => Box::new(self.read_secret(path)?),
        })
    }

    fn read_secret(&self, path: &Path) -> anyhow::Result<SecretKey> {
        match KeyFile::read(path)? {
            KeyFile::Plain(_) => Ok(SecretKey::read(path, KeyKind::Authority)?),
            KeyFile::Encrypted(key) => {
                let prompt = format!("Passphrase of {}: ", path.display());
                let passphrase = read_passphrase(self.passphrase_file.as_deref(), &prompt)?;
                key.decrypt_key(&passphrase)
                    .map_err(anyhow::Error::msg)
                    .context(path.display().to_string())
            }
            KeyFile::External(_) => bail!("{}: an external signer holds this key", path.display()),
        }
    }
}

fn read_passphrase(file: Option<&Path>, prompt: &str) -> anyhow::Result<String> {
    let Some(file) = file else {
        return rpassword::prompt_password(prompt).context("cannot read the passphrase from a terminal; name a file that holds it, as --help describes");
    };
    let text = flatwire_text::read_text(file, MAX_PASSPHRASE_FILE_BYTES)?;
    Ok(text.lines().next().unwrap_or_default().to_owned())
}

/// Writes `key` to `path` with a new passphrase, and returns its public key.
fn write_encrypted(
    path: &Path,
    key: &SecretKey,
    passphrase_file: Option<&Path>,
) -> anyhow::Result<String> {
    let passphrase = read_passphrase(passphrase_file, "New passphrase: ")?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    ensure!(
        passphrase_file.is_some() || read_passphrase(None, "Repeat it: ")? == passphrase,
        "the two passphrases differ"
    );
    EncryptedKey::create(path, key, &passphrase)?;
    Ok(key.to_public_key().to_string())
}

/// Returns the line that the command prints.
pub(crate) fn run_key_command(command: KeyCommand) -> anyhow::Result<String> {
    let is_pre_shared = |file: &Path| file.extension() == Some(PRE_SHARED_KEY_EXTENSION.as_ref());
    Ok(match command {
        KeyCommand::Generate { file, encrypt: true, passphrase, .. } => {
            let key = SecretKey::generate(KeyKind::Authority);
            write_encrypted(&file, &key, passphrase.passphrase_file.as_deref())?
        }
        KeyCommand::Generate { file, authority, .. } => {
            let kind = if authority { KeyKind::Authority } else { KeyKind::Node };
            SecretKey::create(&file, kind)?.to_public_key().to_string()
        }
        KeyCommand::Encrypt { file, encrypted_file, passphrase, new_passphrase_file } => {
            write_encrypted(
                &encrypted_file,
                &passphrase.read_secret(&file)?,
                new_passphrase_file.as_deref(),
            )?
        }
        KeyCommand::PreShared { file, a, b } => {
            ensure!(
                is_pre_shared(&file),
                "{} does not end in .{PRE_SHARED_KEY_EXTENSION}",
                file.display()
            );
            PreSharedKey::create(&file, [a, b])?.to_symmetric_key().to_pre_shared_id().to_string()
        }
        KeyCommand::Show { file } if is_pre_shared(&file) => {
            PreSharedKey::read(&file)?.to_symmetric_key().to_pre_shared_id().to_string()
        }
        KeyCommand::Show { file } => KeyFile::read_public_key(&file)?.to_string(),
        KeyCommand::Certificate { certificate_file, private_key_file } => {
            create_certificate(&certificate_file, &private_key_file)?;
            hex::encode(read_fingerprint(&certificate_file)?)
        }
    })
}

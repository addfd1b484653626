//! The file of the console's users: a line `NAME:HASH` for each, with an Argon2 hash in PHC format.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use argon2::Argon2;
use argon2::password_hash::phc::PasswordHash;
use argon2::password_hash::{PasswordHasher, PasswordVerifier};

const MAX_FILE_BYTES: u64 = 1 << 20;
const MIN_PASSWORD_LENGTH: usize = 12;

/// Returns the line of the password file for a user.
///
/// # Errors
/// If HTTP cannot carry `name`, or `password` is too short.
pub fn format_password_line(name: &str, password: &str) -> anyhow::Result<String> {
    flatwire_model::validate_name("user", name)?;
    ensure!(
        !name.contains(':') && !name.starts_with('#'),
        "the user name {name:?} must not contain : or start with #"
    );
    ensure!(
        password.chars().count() >= MIN_PASSWORD_LENGTH,
        "the password must have at least {MIN_PASSWORD_LENGTH} characters"
    );
    Ok(format!("{name}:{}", hash_password(password)?))
}

pub(crate) fn hash_password(password: &str) -> anyhow::Result<PasswordHash> {
    Argon2::default()
        .hash_password(password.as_bytes())
        .map_err(|error| anyhow!("cannot hash the password: {error}"))
}

/// Takes tens of milliseconds, on purpose.
pub(crate) fn verify_password(password: &str, hash: &PasswordHash) -> bool {
    Argon2::default().verify_password(password.as_bytes(), hash).is_ok()
}

/// Returns the hash of each user. Of two lines for one, the later holds, so appending changes a password.
pub(crate) fn read_passwords(path: &Path) -> anyhow::Result<HashMap<String, PasswordHash>> {
    let text = flatwire_text::read_text(path, MAX_FILE_BYTES)?;
    let lines = (1..)
        .zip(text.lines().map(str::trim))
        .filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    let parse_line = |(line_number, line): (usize, &str)| {
        let user = line.split_once(':').and_then(|(name, hash)| {
            let hash = PasswordHash::new(hash.trim())
                .ok()
                .filter(|hash| hash.algorithm.as_str().starts_with("argon2"))?;
            Some((name.trim().to_owned(), hash))
        });
        user.with_context(|| format!("{}, line {line_number}: expected NAME:HASH, as `flatwire console-password NAME` prints it", path.display()))
    };
    lines.map(parse_line).collect()
}

//! HTTP Basic authentication, which both browsers and Prometheus use.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use argon2::password_hash::phc::PasswordHash;
use aws_lc_rs::hmac;
use aws_lc_rs::rand::SystemRandom;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use headers::authorization::Basic;
use headers::{Authorization, HeaderMapExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::Overlay;
use crate::collector::Context;
use crate::passwords::{hash_password, read_passwords, verify_password};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// A wrong password delays the next check by this time, which limits guessing. It delays no user who is logged in.
const FAILURE_DELAY: Duration = Duration::from_millis(250);
/// Most logins that wait for their check.
const MAX_PENDING_LOGIN_COUNT: usize = 32;

struct User {
    hash: PasswordHash,
    /// The MAC of the password, once it has passed. It spares each request the slow check.
    verified_tag: Option<hmac::Tag>,
}

pub(crate) struct Logins<O> {
    context: Arc<Context<O>>,
    password_file: PathBuf,
    users: Mutex<HashMap<String, User>>,
    /// Makes the check of an unknown user take as long as any other.
    placeholder_hash: PasswordHash,
    key: hmac::Key,
    pending_logins: Arc<Semaphore>,
    /// Held during a check.
    turn: tokio::sync::Mutex<()>,
}

impl<O: Overlay> Logins<O> {
    pub(crate) fn load(
        context: Arc<Context<O>>,
        password_file: PathBuf,
    ) -> anyhow::Result<Arc<Self>> {
        let logins = Self {
            context,
            password_file,
            users: Mutex::default(),
            placeholder_hash: hash_password("")?,
            key: hmac::Key::generate(hmac::HMAC_SHA256, &SystemRandom::new())?,
            pending_logins: Arc::new(Semaphore::new(MAX_PENDING_LOGIN_COUNT)),
            turn: tokio::sync::Mutex::default(),
        };
        logins.replace_users(read_passwords(&logins.password_file)?);
        Ok(Arc::new(logins))
    }

    /// Applies each change of the file. While it is invalid nobody has access, since the edit may revoke someone's.
    pub(crate) async fn follow_file(&self) -> std::convert::Infallible {
        let mut was_valid = true;
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let result = read_passwords(&self.password_file);
            if let (Err(error), true) = (&result, std::mem::replace(&mut was_valid, result.is_ok()))
            {
                tracing::warn!("every login fails: {error:#}");
            }
            self.replace_users(result.unwrap_or_default());
        }
    }

    fn replace_users(&self, hashes: HashMap<String, PasswordHash>) {
        let mut users = self.users.lock();
        users.retain(|name, user| hashes.get(name) == Some(&user.hash));
        for (name, hash) in hashes {
            users.entry(name).or_insert(User { hash, verified_tag: None });
        }
    }

    fn is_logged_in(&self, credentials: &Basic) -> bool {
        let tag = self.users.lock().get(credentials.username()).and_then(|user| user.verified_tag);
        tag.is_some_and(|tag| {
            hmac::verify(&self.key, credentials.password().as_bytes(), tag.as_ref()).is_ok()
        })
    }

    /// Returns whether the password is right, and records a failure.
    async fn check_login(&self, credentials: Basic, address: SocketAddr) -> bool {
        let _turn = self.turn.lock().await;
        if self.is_logged_in(&credentials) {
            return true;
        }
        let (name, password) = (credentials.username(), credentials.password().to_owned());
        let hash = self.users.lock().get(name).map(|user| user.hash.clone());
        let checked_hash = hash.clone().unwrap_or_else(|| self.placeholder_hash.clone());
        let is_match = spawn_blocking(move || verify_password(&password, &checked_hash))
            .await
            .unwrap_or(false);
        if let Some(user) = self
            .users
            .lock()
            .get_mut(name)
            .filter(|user| is_match && Some(&user.hash) == hash.as_ref())
        {
            user.verified_tag = Some(hmac::sign(&self.key, credentials.password().as_bytes()));
            return true;
        }
        // An unknown name may be a password in the wrong field.
        let user =
            hash.map_or("an unknown user".into(), |_| format!("wrong password for {name:?}"));
        let cause = format!("{user} from {}", address.ip());
        tracing::warn!("login failed: {cause}");
        let context = self.context.clone();
        tokio::spawn(async move { context.overlay.record_failed_login(cause).await });
        tokio::time::sleep(FAILURE_DELAY).await;
        false
    }
}

pub(crate) async fn require_login<O: Overlay>(
    State(logins): State<Arc<Logins<O>>>,
    ConnectInfo(address): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    let is_permitted = match request.headers().typed_get::<Authorization<Basic>>() {
        None => false,
        Some(Authorization(credentials)) if logins.is_logged_in(&credentials) => true,
        Some(Authorization(credentials)) => {
            let Ok(permit) = logins.pending_logins.clone().try_acquire_owned() else {
                let message = format!("{MAX_PENDING_LOGIN_COUNT} logins are in progress");
                return (StatusCode::TOO_MANY_REQUESTS, message).into_response();
            };
            // In a task of its own, the check is recorded and delays the next even if its client disconnects.
            let check = tokio::spawn(async move {
                let _permit = permit;
                logins.check_login(credentials, address).await
            });
            check.await.unwrap_or(false)
        }
    };
    if is_permitted {
        return next.run(request).await;
    }
    let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="flatwire", charset="UTF-8""#)];
    (StatusCode::UNAUTHORIZED, challenge, "a user name and a password are required").into_response()
}

//! The handshakes and sessions with one peer.
//!
//! An initiation can be replayed, so a responder only receives on the resulting session until a
//! packet arrives under its keys. Until then the established sessions are untouched.

use flatwire_crypto::{Initiator, PrivateKey, Responder};
use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{NS_PER_MS, NS_PER_S, NodeId, TokenBucket};
use rand::RngExt;

use super::handshake_timer::HandshakeTimer;
use super::session::{Hello, Session};
use super::wire::Header;
use super::{Context, KeyEvent, find_public_key};
use crate::messages::{decode, encode};

/// Most unconfirmed sessions, and most established ones whose messages cannot be in flight.
const MAX_SESSION_COUNT: usize = 3;
/// Most established sessions in all. It exceeds the handshakes of [`SUPERSEDED_KEY_LIFETIME_NS`].
const MAX_RECENT_SESSION_COUNT: usize = 32;
const RESPONSE_INTERVAL_NS: u64 = 25 * NS_PER_MS;
const RESPONSE_BURST_COUNT: u32 = 4;
/// After this many unanswered initiations, one for each route, each is followed by one with the next alternate key.
const MAX_SOLE_ATTEMPT_COUNT: u32 = 3;
const REPLACED_KEY_LIFETIME_NS: u64 = 30 * NS_PER_S;
/// Once the new static key has a session, the old sessions only open messages that are in flight.
const SUPERSEDED_KEY_LIFETIME_NS: u64 = MAX_BOUND_NS + NS_PER_S;

struct Initiation {
    private_key: PrivateKey,
    initiator: Initiator,
    key_id: u8,
    payload: Vec<u8>,
}

struct UnconfirmedSession {
    session: Session,
    /// Kept so that a retransmitted initiation gets the same response.
    initiation: Vec<u8>,
    response: Vec<u8>,
}

pub(crate) struct Sessions {
    peer: NodeId,
    pub timer: HandshakeTimer,
    /// In order of establishment; the last one sends. All belong to one boot of the peer.
    established: Vec<Session>,
    unconfirmed: Vec<UnconfirmedSession>,
    /// The handshakes in progress, at most one for each of this node's static keys.
    initiations: Vec<Initiation>,
    is_alternate_due: bool,
    is_initiation_reserved: bool,
    /// A route variant and a payload.
    unsent_response: Option<(u8, Vec<u8>)>,
    response_limit: TokenBucket,
    next_key_id: u8,
}

fn build_prologue(initiator: NodeId, responder: NodeId) -> Vec<u8> {
    encode(&("flatwire control 8", initiator, responder))
}

fn encode_hello(key_id: u8, context: &Context) -> Vec<u8> {
    encode(&Hello { boot_id: context.boot_id.to_be_bytes(), key_id })
}

impl Sessions {
    pub(crate) fn new(peer: NodeId, context: &mut Context) -> Self {
        Self {
            peer,
            timer: HandshakeTimer::default(),
            established: Vec::new(),
            unconfirmed: Vec::new(),
            initiations: Vec::new(),
            is_alternate_due: false,
            is_initiation_reserved: false,
            unsent_response: None,
            response_limit: TokenBucket::new(RESPONSE_BURST_COUNT, RESPONSE_INTERVAL_NS, 0),
            next_key_id: context.rng.random(),
        }
    }

    pub(crate) fn get_sending_session(&self) -> Option<&Session> {
        self.established.last()
    }

    /// Requests a handshake unless a session is established.
    pub(crate) fn connect(&mut self, now_ns: u64) {
        if self.established.is_empty() {
            self.timer.request_initiation(now_ns);
        }
    }

    fn iter_sessions(&self) -> impl Iterator<Item = &Session> {
        self.established.iter().chain(self.unconfirmed.iter().map(|entry| &entry.session))
    }

    fn iter_sessions_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.established
            .iter_mut()
            .chain(self.unconfirmed.iter_mut().map(|entry| &mut entry.session))
    }

    fn find_session(&self, key_id: u8) -> Option<&Session> {
        self.iter_sessions().find(|session| session.local_key_id == key_id)
    }

    fn allocate_key_id(&mut self) -> u8 {
        loop {
            let key_id = self.next_key_id;
            self.next_key_id = key_id.wrapping_add(1);
            let is_offered = self.initiations.iter().any(|own| own.key_id == key_id);
            if !is_offered && self.find_session(key_id).is_none() {
                return key_id;
            }
        }
    }

    /// Returns the payload of an initiation if one is due.
    pub(crate) fn poll_initiation(
        &mut self,
        now_ns: u64,
        context: &mut Context,
    ) -> Option<Vec<u8>> {
        if std::mem::take(&mut self.is_alternate_due) && !context.alternate_keys.is_empty() {
            let attempt_index =
                (self.timer.get_attempt_count()).saturating_sub(MAX_SOLE_ATTEMPT_COUNT + 1);
            let key_index = attempt_index as usize % context.alternate_keys.len();
            return self.write_initiation(&context.alternate_keys[key_index], context);
        }
        self.timer.get_due_ns().filter(|&due_ns| due_ns <= now_ns)?;
        if self.initiations.is_empty()
            && matches!(self.peer, NodeId::Relay(_))
            && !std::mem::take(&mut self.is_initiation_reserved)
        {
            let reserved_ns = context.initiation_limit.take_token(now_ns);
            if reserved_ns > now_ns {
                self.is_initiation_reserved = true;
                self.timer.defer_initiation(reserved_ns);
                return None;
            }
        }
        self.timer.record_initiation(now_ns);
        self.is_alternate_due = self.timer.get_attempt_count() > MAX_SOLE_ATTEMPT_COUNT;
        self.write_initiation(&context.private_key, context)
    }

    /// Returns the payload of the handshake with `private_key`, which starts unless it is in progress.
    fn write_initiation(&mut self, private_key: &PrivateKey, context: &Context) -> Option<Vec<u8>> {
        if let Some(own) = self.initiations.iter().find(|own| own.private_key == *private_key) {
            return Some(own.payload.clone());
        }
        self.initiations.retain(|own| {
            own.private_key == context.private_key
                || context.alternate_keys.contains(&own.private_key)
        });
        let key_id = self.allocate_key_id();
        let (initiator, message) = Initiator::start_handshake(
            private_key,
            &find_public_key(&context.network, self.peer)?,
            &build_prologue(context.local, self.peer),
            &encode_hello(key_id, context),
        )
        .ok()?;
        let payload = [encode(&Header::Initiation), message].concat();
        let private_key = private_key.clone();
        self.initiations.push(Initiation {
            private_key,
            initiator,
            key_id,
            payload: payload.clone(),
        });
        Some(payload)
    }

    /// Returns the route variant and payload of a response if one is due.
    pub(crate) fn poll_response(&mut self) -> Option<(u8, Vec<u8>)> {
        self.unsent_response.take()
    }

    pub(crate) fn handle_initiation(
        &mut self,
        now_ns: u64,
        message: &[u8],
        route_variant: u8,
        context: &mut Context,
    ) -> Option<()> {
        self.response_limit.try_take_token(now_ns).then_some(())?;
        if let Some(known) = self.unconfirmed.iter().find(|entry| entry.initiation == message) {
            self.unsent_response = Some((route_variant, known.response.clone()));
            return Some(());
        }
        let public_key = find_public_key(&context.network, self.peer)?;
        let prologue = build_prologue(self.peer, context.local);
        let mut private_keys = std::iter::once(&context.private_key).chain(&context.alternate_keys);
        let (responder, hello) = private_keys.find_map(|private_key| {
            Responder::read_initiation(private_key, &public_key, &prologue, message).ok()
        })?;
        let hello: Hello = decode(&hello)?;
        let key_id = self.allocate_key_id();
        let (keys, response) = responder.write_response(&encode_hello(key_id, context)).ok()?;
        let response = [encode(&Header::Response { key_id: hello.key_id }), response].concat();
        if self.unconfirmed.len() == MAX_SESSION_COUNT {
            self.unconfirmed.remove(0).session.report_removal(self.peer, context);
        }
        self.unsent_response = Some((route_variant, response.clone()));
        let session = Session::new(self.peer, &keys, key_id, hello, context);
        self.unconfirmed.push(UnconfirmedSession {
            session,
            initiation: message.to_vec(),
            response,
        });
        self.timer.record_response(now_ns);
        Some(())
    }

    pub(crate) fn handle_response(
        &mut self,
        now_ns: u64,
        key_id: u8,
        message: &[u8],
        context: &mut Context,
    ) -> Option<()> {
        let initiation = self.initiations.iter_mut().find(|own| own.key_id == key_id)?;
        let (keys, hello) = initiation.initiator.read_response(message).ok()?;
        self.initiations = Vec::new();
        let session = Session::new(self.peer, &keys, key_id, decode(&hello)?, context);
        self.establish_session(now_ns, session, context);
        Some(())
    }

    /// Opens a data packet. A failure suggests that the peer holds a session that this node lost in
    /// a restart, so it starts a handshake.
    pub(crate) fn open_packet<'a>(
        &mut self,
        now_ns: u64,
        key_id: u8,
        nonce: u64,
        sealed: &'a mut [u8],
        context: &mut Context,
    ) -> Option<&'a [u8]> {
        let frames =
            self.find_session(key_id).and_then(|session| session.open_packet(nonce, sealed));
        let is_match = |entry: &UnconfirmedSession| entry.session.local_key_id == key_id;
        if frames.is_none() {
            self.timer.handle_unknown_key(now_ns);
        } else if let Some(index) = self.unconfirmed.iter().position(is_match) {
            let session = self.unconfirmed.remove(index).session;
            self.unconfirmed.shrink_to_fit();
            self.establish_session(now_ns, session, context);
        }
        frames
    }

    fn establish_session(&mut self, now_ns: u64, session: Session, context: &mut Context) {
        let boot_id = self.get_sending_session().map(|sending| sending.peer_boot_id);
        if boot_id != Some(session.peer_boot_id) {
            self.remove_sessions(context, |other| Some(other.peer_boot_id) == boot_id);
        }
        if let Some(sending) = self.established.last_mut() {
            sending.superseded_ns = Some(now_ns);
        }
        let is_unused = |session: &Session| {
            session.superseded_ns.is_some_and(|ns| ns + SUPERSEDED_KEY_LIFETIME_NS <= now_ns)
        };
        while self.established.len() >= MAX_RECENT_SESSION_COUNT
            || self.established.len() >= MAX_SESSION_COUNT && is_unused(&self.established[0])
        {
            self.established.remove(0).report_removal(self.peer, context);
        }
        if session.expiry_ns.is_none() {
            for expiry_ns in self.iter_sessions_mut().filter_map(|other| other.expiry_ns.as_mut()) {
                *expiry_ns = (*expiry_ns).min(now_ns + SUPERSEDED_KEY_LIFETIME_NS);
            }
        }
        session.report_selection(self.peer, context);
        self.established.push(session);
        self.initiations = Vec::new();
        self.timer.record_session(now_ns);
    }

    fn remove_sessions(&mut self, context: &mut Context, is_match: impl Fn(&Session) -> bool) {
        let established = self.established.extract_if(.., |session| is_match(session));
        let unconfirmed = self.unconfirmed.extract_if(.., |entry| is_match(&entry.session));
        for session in established.chain(unconfirmed.map(|entry| entry.session)) {
            session.report_removal(self.peer, context);
        }
    }

    /// Like [`Self::remove_sessions`], where no new session follows.
    fn end_sessions(&mut self, context: &mut Context, is_match: impl Fn(&Session) -> bool) {
        if self.get_sending_session().is_some_and(&is_match) {
            context.report_key(self.peer, |peer| KeyEvent::SendKeyInvalidated { peer });
        }
        self.remove_sessions(context, is_match);
    }

    /// Ends all sessions and handshakes.
    pub(crate) fn revoke_keys(&mut self, context: &mut Context) {
        self.end_sessions(context, |_| true);
        (self.initiations, self.timer) = Default::default();
    }

    /// Starts a handshake with the new static keys, after which the present sessions end. If
    /// `is_peer_key_replaced`, they also end without one.
    pub(crate) fn rotate_keys(&mut self, now_ns: u64, is_peer_key_replaced: bool) {
        let limit_ns =
            if is_peer_key_replaced { now_ns + REPLACED_KEY_LIFETIME_NS } else { u64::MAX };
        for session in self.iter_sessions_mut() {
            session.expiry_ns = Some(session.expiry_ns.unwrap_or(u64::MAX).min(limit_ns));
        }
        self.initiations = Vec::new();
        self.timer.request_initiation(now_ns);
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let expiry_ns = self.iter_sessions().filter_map(|session| session.expiry_ns).min();
        crate::find_earliest([self.timer.get_due_ns(), expiry_ns.filter(|&ns| ns < u64::MAX)])
    }

    pub(crate) fn handle_timeout(&mut self, now_ns: u64, context: &mut Context) {
        self.end_sessions(context, |session| session.expiry_ns.is_some_and(|ns| ns <= now_ns));
    }
}

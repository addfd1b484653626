//! Handshakes and sealing, through the public interface.

use flatwire_crypto::{Cipher, Initiator, PrivateKey, Responder, SymmetricKey, TAG_BYTES};
use flatwire_model::PublicKey;

#[test]
fn handshake_agrees_on_keys_after_a_corrupted_response() {
    let [a, b] = [1, 2].map(|byte| PrivateKey::from_bytes([byte; 32]));
    let (mut initiator, initiation) =
        Initiator::start_handshake(&a, &b.to_public_key(), b"test", b"one").unwrap();
    assert!(Responder::read_initiation(&b, &a.to_public_key(), b"other", &initiation).is_err());
    assert!(Responder::read_initiation(&b, &b.to_public_key(), b"test", &initiation).is_err());
    let (responder, payload) =
        Responder::read_initiation(&b, &a.to_public_key(), b"test", &initiation).unwrap();
    assert_eq!(payload, b"one");

    let (responder_keys, response) = responder.write_response(b"two").unwrap();
    for index in 0..response.len() {
        let mut corrupted = response.clone();
        corrupted[index] ^= 1;
        assert!(initiator.read_response(&corrupted).is_err());
        assert!(initiator.read_response(&response[..index]).is_err());
    }
    let (initiator_keys, payload) = initiator.read_response(&response).unwrap();
    assert_eq!(payload, b"two");
    assert_eq!(initiator_keys.send, responder_keys.receive);
    assert_eq!(initiator_keys.receive, responder_keys.send);
    assert_ne!(initiator_keys.send, initiator_keys.receive);
}

/// The first counter wrap test of RFC 8452, appendix C.3: an all-zero key and nonce.
#[test]
fn cipher_matches_the_specification_and_rejects_other_inputs() {
    let cipher = Cipher::new(&SymmetricKey::from_bytes([0; 32]));
    let expected = [0, 0x4db923dc793ee6497c76dcc03a98e108_u128].map(u128::to_be_bytes).concat();
    let mut sealed = [&expected[..], &[0; TAG_BYTES]].concat();
    cipher.seal_in_place(0, &[], &mut sealed);
    let expected_blocks =
        [0xf3f80f2cf0cb2dd9c5984fcda908456c, 0xc537703b5ba70324a6793a7bf218d3ea, 0xffffffff << 96];
    assert_eq!(sealed, expected_blocks.map(u128::to_be_bytes).concat());

    let mut plaintext = [1; 32];
    assert!(cipher.open_into(1, &[], &sealed, &mut plaintext).is_err());
    assert!(cipher.open_into(0, b"x", &sealed, &mut plaintext).is_err());
    assert!(cipher.open_into(0, &[], &sealed[..5], &mut plaintext).is_err());
    assert!(cipher.open_in_place(0, &[], &mut [0; TAG_BYTES - 1]).is_err());
    for index in 0..sealed.len() {
        let mut modified = sealed.clone();
        modified[index] ^= 1;
        assert!(cipher.open_into(0, &[], &modified, &mut plaintext).is_err());
        assert!(cipher.open_in_place(0, &[], &mut modified).is_err());
    }
    cipher.open_into(0, &[], &sealed, &mut plaintext).unwrap();
    assert_eq!(plaintext, expected[..]);
    assert_eq!(cipher.open_in_place(0, &[], &mut sealed).unwrap(), expected);
}

#[test]
fn shared_key_is_symmetric_and_secret_for_a_low_order_peer() {
    let [a, b] = [PrivateKey::generate(), PrivateKey::generate()];
    let shared = a.derive_shared_key(&b.to_public_key(), b"x");
    assert_eq!(shared, b.derive_shared_key(&a.to_public_key(), b"x"));
    assert_ne!(shared, b.derive_shared_key(&a.to_public_key(), b"y"));
    let zero = PublicKey::default();
    assert_ne!(a.derive_shared_key(&zero, b"x"), b.derive_shared_key(&zero, b"x"));
}

#[test]
fn low_order_static_key_starts_no_handshake() {
    let local = PrivateKey::generate();
    for first_byte in [0, 1] {
        let mut peer = PublicKey::default();
        peer.0[0] = first_byte;
        assert!(Initiator::start_handshake(&local, &peer, b"test", b"").is_err());
    }
}

/// The first example of section 6.1 of RFC 7748.
#[test]
fn public_key_matches_the_specification() {
    let join_halves = |high: u128, low: u128| -> [u8; 32] {
        [high.to_be_bytes(), low.to_be_bytes()].concat().try_into().unwrap()
    };
    let private_key =
        join_halves(0x77076d0a7318a57d3c16c17251b26645, 0xdf4c2f87ebc0992ab177fba51db92c2a);
    let expected =
        join_halves(0x8520f0098930a754748b7ddcb43ef75a, 0x0dbf3a0d26381af4eba4a98eaa9b4e6a);
    assert_eq!(PrivateKey::from_bytes(private_key).to_public_key().0, expected);
}

/// Two ciphers with one key stand for a session before and after its memory was restored.
#[test]
fn repeated_nonce_shares_no_key_stream_and_permits_no_forgery() {
    let key = SymmetricKey::generate();
    let [first, second, third] = [1, 2, 4].map(|first_byte| {
        let mut buffer = [0; 64 + TAG_BYTES];
        buffer[0] = first_byte;
        Cipher::new(&key).seal_in_place(7, &[], &mut buffer);
        buffer
    });
    assert_ne!(first[16..64], second[16..64], "equal plaintext blocks are visible");
    // With a tag that is linear in the ciphertext, this would be the sealed XOR of the plaintexts.
    let mut forged: [u8; 64 + TAG_BYTES] =
        std::array::from_fn(|index| first[index] ^ second[index] ^ third[index]);
    assert!(Cipher::new(&key).open_in_place(7, &[], &mut forged).is_err());
}

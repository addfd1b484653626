//! Handshakes and sealing, through the public interface.

use flatwire_crypto::{Cipher, Initiator, PrivateKey, Responder, SymmetricKey};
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

/// Test case 14 of the GCM specification: an all-zero key, nonce and block.
#[test]
fn cipher_matches_the_specification_and_rejects_other_inputs() {
    let cipher = Cipher::new(&SymmetricKey::from_bytes([0; 32]));
    let mut sealed = [0; 32];
    cipher.seal_in_place(0, &[], &mut sealed);
    assert_eq!(sealed[..16], 0xcea7403d4d606b6e074ec5d3baf39d18_u128.to_be_bytes());
    assert_eq!(sealed[16..], 0xd0d1c8a799996bf0265b98b5d48ab919_u128.to_be_bytes());

    let mut plaintext = [1; 16];
    assert!(cipher.open_into(1, &[], &sealed, &mut plaintext).is_err());
    assert!(cipher.open_into(0, b"x", &sealed, &mut plaintext).is_err());
    assert!(cipher.open_into(0, &[], &sealed[..5], &mut plaintext).is_err());
    assert_eq!(cipher.open_in_place(0, &[], &mut sealed).unwrap(), [0; 16]);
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

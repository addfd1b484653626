//! Rotation of a relay's TLS certificate, and certificates that the wall clock would reject.

mod ring;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use flatwire_client::ConnectOptions;
use flatwire_config::TlsConfig;
use rcgen::{CertificateParams, KeyPair, date_time_ymd};
use ring::certificates::{Certificates, expect_connect_error};
use ring::{
    collect_deliveries, connect_client, create_flow_options, open_flow, send_until_confirmed,
};

/// Replaces the files of `config` with a certificate that is valid only during `year`.
fn write_certificate(config: &TlsConfig, year: i32) {
    let key = KeyPair::generate().unwrap();
    let mut parameters = CertificateParams::new(["flatwire".to_owned()]).unwrap();
    parameters.not_before = date_time_ymd(year, 1, 1);
    parameters.not_after = date_time_ymd(year, 12, 31);
    fs::write(&config.certificate_file, parameters.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(&config.private_key_file, key.serialize_pem()).unwrap();
    fs::set_permissions(&config.private_key_file, fs::Permissions::from_mode(0o600)).unwrap();
}

#[tokio::test]
async fn wall_clock_outside_the_validity_period_does_not_block_a_trip() {
    for (relay_year, client_year) in [(1990, 2990), (2990, 1990)] {
        let certificates = Certificates::create(&[]);
        write_certificate(&certificates.get_config("relay"), relay_year);
        write_certificate(&certificates.get_config("scada"), client_year);
        let ring = certificates.start_ring().await;
        collect_deliveries(&ring.connect_receiver("breaker").await);
        let channel = certificates.create_channel("scada", "relay");
        let sender = connect_client(ConnectOptions::from_channels("scada", vec![channel])).await;
        let flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;
        send_until_confirmed(&flow).await;
    }
}

#[tokio::test]
async fn relay_certificate_rotates_without_restarting_relay_or_client() {
    let certificates = Certificates::create(&["relay", "next", "scada"]);
    let [relay, next, previous, pinned] =
        ["relay", "next", "previous", "pinned"].map(|name| certificates.get_config(name));
    let [previous_pem, next_pem] =
        [&relay, &next].map(|config| fs::read_to_string(&config.certificate_file).unwrap());
    fs::write(&previous.certificate_file, &previous_pem).unwrap();
    fs::write(&pinned.certificate_file, &previous_pem).unwrap();
    let connect_with_pin = |name| {
        let channel = certificates.create_channel("scada", name);
        connect_client(ConnectOptions::from_channels("scada", vec![channel]))
    };
    let mut ring = certificates.start_ring().await;
    collect_deliveries(&ring.connect_receiver("breaker").await);
    let sender = connect_with_pin("pinned").await;
    let flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;

    let rotate_certificate = async {
        fs::write(&pinned.certificate_file, previous_pem + &next_pem).unwrap();
        // While the key does not match the certificate, the previous pair stays in use.
        fs::write(&relay.certificate_file, &next_pem).unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
        connect_with_pin("previous").await;
        fs::rename(&next.private_key_file, &relay.private_key_file).unwrap();
        connect_with_pin("next").await;
        let outdated = certificates.create_channel("scada", "previous");
        expect_connect_error("scada", outdated, "invalid peer certificate").await;
    };
    let send_trips = async {
        while sender.is_attached() {
            send_until_confirmed(&flow).await;
        }
    };
    tokio::select! {
        () = rotate_certificate => {}
        () = send_trips => panic!("the rotation ended an established connection"),
    }

    // The sender started before the new certificate was pinned, and now needs a new handshake.
    ring.restart_relay(0);
    send_until_confirmed(&flow).await;
}

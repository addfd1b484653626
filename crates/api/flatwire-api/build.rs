//! Generates the gRPC bindings.

use std::path::Path;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["flatwire/v1/relay.proto"], ["proto"])?;
    tonic_prost_build::configure()
        .bytes(".")
        // Unboxed, these variants would quadruple the size of every event.
        .boxed(".flatwire.v1.Reply.kind.granted")
        .boxed(".flatwire.v1.Event.kind.replaced")
        .boxed(".flatwire.v1.Request.Acknowledge.circuit_report")
        .build_transport(false)
        .build_server(false)
        .compile_fds(descriptors.clone())?;

    // The same service, with batches that stay encoded.
    let output_directory = Path::new(&std::env::var("OUT_DIR")?).join("service");
    std::fs::create_dir_all(&output_directory)?;
    tonic_prost_build::configure()
        .out_dir(output_directory)
        .extern_path(".flatwire.v1", "crate::wire::proto")
        .extern_path(".flatwire.v1.RequestBatch", "::flatwire_flow::Bytes")
        .extern_path(".flatwire.v1.EventBatch", "::flatwire_flow::Bytes")
        .codec_path("crate::wire::codec::WireCodec")
        .build_transport(false)
        .compile_fds(descriptors)?;
    Ok(())
}

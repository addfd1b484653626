//! Generates the gRPC bindings.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["flatwire/v1/relay.proto"], ["proto"])?;
    tonic_prost_build::configure()
        .bytes(".")
        // Unboxed, this variant would quadruple the size of every event.
        .boxed(".flatwire.v1.Reply.kind.granted")
        .build_transport(false)
        .compile_fds(descriptors)?;
    Ok(())
}

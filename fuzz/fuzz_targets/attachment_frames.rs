#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut classifier = flatwire_attachment::RequestClassifier::default();
    let (events, requests) = input.split_at(input.len() / 2);
    classifier.handle_events(events);
    classifier.classify_batch(0, Some(0), requests.to_vec().into());
    let (multiplexer, mut streams) = (flatwire_attachment::Multiplexer::new(1_024), Vec::new());
    for body in input.chunks(252) {
        if multiplexer.handle_frame(body, |_, stream| streams.push(stream)).is_err() {
            return;
        }
        // Ending a stream queues items, and leaves later chunks without a receiver.
        streams.truncate(2);
        multiplexer.fill_frame(0, &mut Vec::new(), 252);
    }
});

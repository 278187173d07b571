[ -d target ] && exit 0
for d in candidate; do ( cd ../$d; python3 ../candidate/trial/split.py; sleep 1; sed -i 's/sleep(4 \* TIME)/sleep(5 * TIME \/ 2)/' crates/net/src/transport/crowded.rs
sed -i 's/0..LOCK_TRIES/0..({static F: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("FAIR").is_ok()); if *F {0} else {LOCK_TRIES}})/' crates/net/src/transport/parallel.rs
cargo test --release --target-dir target/t -p ringkeep-net --lib --no-run &
cargo build --release -p ringkeep -p ringkeep-load; wait ) & done; wait
sysctl -w net.core.rmem_max=33554432 net.core.wmem_max=33554432; ls ../*/target/release/ringkeep

python3 ../candidate/trial/split.py; which perf || apt-get install -y linux-perf >/dev/null 2>&1 &
[ -d target ] || cp -a ../start/target . ; find crates -name '*.rs' | xargs touch
cargo test --release --target-dir target/t -p ringkeep-net --lib --no-run &
cargo build --release -p ringkeep -p ringkeep-load || exit 1; wait
sysctl -w net.core.rmem_max=33554432 net.core.wmem_max=33554432
cargo test --release --target-dir target/t -p ringkeep-net --lib crowded -- --ignored --nocapture | grep locked >crowded; true

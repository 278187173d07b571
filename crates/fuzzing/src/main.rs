//! Writes each target's seeds to `FOLDER/TARGET/`, as libFuzzer's first corpus.

use std::path::PathBuf;

fn main() -> std::io::Result<()> {
    let corpus = std::env::args_os().nth(1).map_or(PathBuf::from("fuzz/corpus"), PathBuf::from);
    for target in ringkeep_fuzzing::TARGETS {
        let folder = corpus.join(target.name);
        std::fs::create_dir_all(&folder)?;
        for (index, seed) in (target.seeds)().iter().enumerate() {
            std::fs::write(folder.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}

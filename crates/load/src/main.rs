use std::process::ExitCode;

fn main() -> ExitCode {
    ringkeep_load::cli::main()
}

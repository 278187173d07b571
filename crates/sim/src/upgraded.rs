//! Stories take a new ring by default. One that began under 0.3.0 has other code for deletes, takeovers and lost writes.

use std::process::Command;
use std::sync::LazyLock;

const VARIABLE: &str = "RINGKEEP_NO_TRAILS";

pub(crate) static IS_DEFAULT: LazyLock<bool> = LazyLock::new(|| std::env::var_os(VARIABLE).is_some());

/// Runs the calling program's tests again, with no trails by default. The caller's name must have `without_trails`.
pub fn tell_every_story_again() {
    let mut tests = Command::new(std::env::current_exe().expect("a program has a path"));
    let caller = std::thread::current();
    let module = caller.name().and_then(|name| name.split_inclusive("::").next()).expect("a test has a name");
    let told =
        tests.args([module, "--skip", "without_trails"]).env(VARIABLE, "1").output().expect("it runs again");
    assert!(told.status.success(), "{}", String::from_utf8_lossy(&told.stdout));
}

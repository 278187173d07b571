//! Waits and errors for each second.

//! Load, churn and history checking for Ringkeep.

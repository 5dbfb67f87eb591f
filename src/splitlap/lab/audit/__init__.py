"""Rebuilds a job's surviving history from its logs, and checks it against each promise."""

from splitlap.lab.audit.checks import audit_events
from splitlap.lab.audit.report import Report

__all__ = ["Report", "audit_events"]

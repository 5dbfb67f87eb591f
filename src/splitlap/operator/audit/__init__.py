"""Rebuilds a job's surviving history from its logs, and checks it against each promise."""

from splitlap.operator.audit.checks import audit_events
from splitlap.operator.audit.report import Report

__all__ = ["Report", "audit_events"]

"""Judges a run against docs/promises.md from outside. It shares no code with the product."""

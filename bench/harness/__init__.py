"""Runs benchmark scenarios, and sets their figures beside the targets."""

"""Draws the fields, loads and faults of the benchmark scenarios."""

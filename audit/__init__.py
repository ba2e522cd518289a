"""Checks embermesh's promises from outside, with a client written from docs/ alone."""

"""A check of the promises from outside: real peers, real faults, and only the public interface. See README.md."""

"""The native kernel, which trains and runs pitch networks. README.md describes it."""

"""The protocols of one peer. They touch the world only through `ports`, so the simulator runs this very code."""

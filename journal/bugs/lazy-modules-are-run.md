# `minimize` ran every module that was imported lazily

**Found by** a model that tested the latest fixes.

**How it showed.** A package put off a submodule with `importlib.util.LazyLoader`, and that submodule lacked an optional dependency. `minimize` raised `ModuleNotFoundError`, though the function never used it.

**Cause.** Several walks over `sys.modules` asked each module for its `__dict__`. Any such question runs a lazy module.

**Fix.** They share `audit.variables_of`, which reads the variables without asking the module. One that the function's code names is still run, since its contents are hashed.

**Test.** `tests/optimize/test_lazy_modules.py`.

**Cost.** A whole package that is still unloaded has no `__version__`, so it is compared by pip's version alone.

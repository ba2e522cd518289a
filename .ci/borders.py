"""Fails if the node's borders have worn away. With --list, it also prints each import inside the largest circle.

An import of a parent or child module counts like any other, but a `mod` line or a re-export does not.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

MOST_FILES_IN_A_CIRCLE = 15
MOST_FILES_FOR_A_TYPE = 10
SOURCE = Path(__file__).parent.parent / "crates/node/src"
TESTS = {"tests", "exhaustive", "fuzzing"}
USE = re.compile(r"^\s*(pub(?:\([^)]*\))? )?use ([^;]+);", re.MULTILINE)
DECLARATION = re.compile(r"^(?:pub(?:\([^)]*\))? )?(?:struct|enum|trait|type) (\w+)", re.MULTILINE)
INHERENT_IMPL = re.compile(r"^impl(?:<[^{]*?>)? (?:\w+::)*(\w+)(?:<[^{]*>)? \{", re.MULTILINE)

Module = tuple[str, ...]


def read_modules() -> dict[Module, str]:
    modules = {}
    for file in sorted(SOURCE.rglob("*.rs")):
        name = tuple(part for part in file.relative_to(SOURCE).with_suffix("").parts if part not in ("mod", "lib"))
        if TESTS.isdisjoint(name):
            code = re.split(r"#\[cfg\(test\)\]\s*mod \w+ \{", file.read_text())[0]
            modules[name] = re.sub(r"//.*", "", code)
    return modules


def paths_in(tree: str) -> Iterator[tuple[str, Module]]:
    """Each name that a `use` brings in, with its path."""
    stack: list[list[str]] = [[]]
    words: list[str] = []
    for token in [*re.findall(r"\w+|[{},*]", tree), ","]:
        if token == "{":
            stack.append(stack[-1] + words)
        elif token not in ",}":
            words.append(token)
            continue
        elif words:
            path = stack[-1] + (words[:-2] if "as" in words else words)
            path = path[:-1] if path[-1] == "self" else path
            yield words[-1] if "as" in words else path[-1], tuple(path)
        if token == "}":
            stack.pop()
        words = []


class Imports:
    def __init__(self, modules: dict[Module, str]) -> None:
        self.modules = modules
        self.names = {
            module: dict(name for _, tree in USE.findall(code) for name in paths_in(tree))
            for module, code in modules.items()
        }

    def home(self, module: Module, path: Module) -> Module:
        """The module that declares what `path` names. For another crate's item, it is the one that imports it."""
        if not path:
            return module
        first, rest = path[0], path[1:]
        moved = {"crate": (), "super": module[:-1], "self": module}.get(first, (*module, first))
        if moved in self.modules:
            return self.home(moved, rest)
        imported = self.names[module].get(first)
        return self.home(module, imported + rest) if imported and imported[0] != first else module

    def of(self, module: Module) -> set[Module]:
        code = self.modules[module]
        body = USE.sub("", code)
        paths = [tuple(path.split("::")) for path in re.findall(r"\w+(?:::\w+)+", body)]
        for is_public, tree in USE.findall(code):
            paths += [path for name, path in paths_in(tree) if not is_public or name in re.findall(r"\w+", body)]
        return {self.home(module, path) for path in paths} - {module}


def circles(imports: dict[Module, set[Module]]) -> list[frozenset[Module]]:
    reach = {module: set(imported) for module, imported in imports.items()}
    for via, beyond in reach.items():
        for reached in reach.values():
            if via in reached:
                reached |= beyond
    found = {frozenset(other for other in reach[module] if module in reach[other]) for module in reach}
    return sorted(filter(None, found), key=len, reverse=True)


def modules_by_name(pattern: re.Pattern[str], modules: dict[Module, str]) -> dict[str, set[Module]]:
    found = defaultdict(set)
    for module, code in modules.items():
        for name in pattern.findall(code):
            found[name].add(module)
    return found


def listed(modules: set[Module] | frozenset[Module]) -> str:
    return " ".join("/".join(module) or "lib" for module in sorted(modules))


def main() -> int:
    modules = read_modules()
    resolver = Imports(modules)
    imports = {module: resolver.of(module) for module in modules}
    found = circles(imports)
    faults = [
        f"A circle of imports has {len(circle)} files: {listed(circle)}"
        for circle in found
        if len(circle) > MOST_FILES_IN_A_CIRCLE
    ]
    for name, homes in modules_by_name(INHERENT_IMPL, modules).items():
        if len(homes) > MOST_FILES_FOR_A_TYPE:
            faults.append(f"The methods of {name} are spread over {len(homes)} files: {listed(homes)}")
    for name, homes in modules_by_name(DECLARATION, modules).items():
        if len(homes) > 1:
            faults.append(f"{name} names a type in each of: {listed(homes)}")
    if "--list" in sys.argv and found:
        for module in sorted(found[0]):
            print(listed({module}), "->", listed(imports[module] & found[0]))
    print("\n".join(faults) or f"The borders hold. The largest circle has {len(found[0]) if found else 0} files.")
    return bool(faults)


if __name__ == "__main__":
    sys.exit(main())
